# Bug 296: the fix of bug 279 closed very slow readers that 0.2.0 had served

Found by the tester of the last fixes (a model).

## How it showed

A client that read a reply of 1 MB at 3 KB/s got 390 KB of it.

## Cause

With less room in the kernel, such a reply no longer fitted there, and moved too rarely to be seen.

## Fix

That fix is undone, since this bug broke what had worked. Bug 279 is open again.

## Test

Only the script, which failed before.

## Scripts

`slower-reader-closed` passes, also with `CONTROL=1`.

## Cost

Bug 279.
