# 3901: Under load, the oldest skipped blocks were never compared

Found by a tester of the fix of bug 2960 (a model).

## How it showed

The old node came back 7.5 s after an update that it would have computed differently, beside six busy callers. Nobody compared that update, and `upgrade` succeeded. The script is `skipped-block-under-load`.

## Cause

`SkippedBlocks` sent four blocks at a time, newest first. The oldest left the follower's window of 10 s while thousands of later ones had their turn.

## Fix

The twelve oldest go at a time. Two of the newest go beside them, since a follower that has restarted may have no state for the old ones, and then says nothing.

## Test

`DisputeOfReleasesTest.soDoesOneThatManyMoreBlocksHaveFollowed`, with a planted bug.

## Cost

A follower of the old release has up to 14 such blocks waiting, where it had 4. It still runs first those that its leader waits for.
