# Bug 296: the fix of bug 279 closed very slow readers that 0.2.0 had served

Found by the tester of the last fixes (a model).

## How it showed

A client that read a reply of 1 MB at 3 KB/s got 390 KB of it. Of 30 that read 1.9 MB at 150 KB/s, 18 were cut off, and SIGTERM cut such replies too.

## Cause

With less room in the kernel, such a reply no longer fitted there, and moved too rarely to be seen.

## Fix

That fix is undone, since this bug broke what had worked. Bug 279 has since been fixed in another way.

## Test

`HttpServerTest.aVerySlowReaderGetsAllOfAMegabyte`, which was seen to fail with that fix put back. The scripts failed before too.

## Scripts

`slower-reader-closed` passes, also with `CONTROL=1`. So do `mobile-readers-cut` and `sigterm-cuts-slow-reply`, whose controls were not run again.

## Cost

Bug 279, for a while.
