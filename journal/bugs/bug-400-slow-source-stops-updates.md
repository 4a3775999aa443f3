# Bug 400: a copy stayed with a slow peer beside a quick one, and updates were held back

Found by the tester of the fixes to clients and copies (a model). The tester of the fixes to scans (a model) found it too. The fix of bug 385 caused it.

## How it showed

A replica with an empty disk copied 60 MB over the one link that had 4 Mbit/s. After 20 s nearly all of its group's updates were `overloaded`.

## Cause

Any byte counted as progress. The old code had left a slow source by accident, as silent.

## Fix

After 3 s, a source that gives under about 16 Mbit/s and needs over 30 s more is left, if a peer of the first round has not been tried.

## Test

`TransferTest.aSlowSourceIsLeftForOneThatHasNotBeenTried`, seen to fail without the fix.

## Scripts

`slow-source-stops-updates` and `copy-stays-with-slow-source`.

## Cost

Where all links are slow, each peer but the last is tried for 3 s in vain, and the last is kept though it may be the slowest.
