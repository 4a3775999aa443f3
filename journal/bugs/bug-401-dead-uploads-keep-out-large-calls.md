# Bug 401: uploads whose clients had gone kept larger calls out for 74 s

Found by the tester of the fixes to clients and copies (a model). The fix of bug 372 made it four times as long.

## How it showed

80 clients lost their network near the end of 500 KB each. Updates of 1 MB were `overloaded` at an idle node.

## Cause

What had come earned time at 8 KB/s, however long ago.

## Fix

After 15 s of silence it earns time at 64 KiB/s, as in 0.2.0.

## Test

`HttpServerTest.anUploadThatHasFallenSilentIsEndedSoon`, seen to fail without the fix.

## Scripts

`dead-uploads-keep-out-large-calls`.

## Cost

None.
