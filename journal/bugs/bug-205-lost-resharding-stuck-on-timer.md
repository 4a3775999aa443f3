# Bug 205: a timer that a lost majority brought back kept the group apart for good

Found by the tester of the fixes to forced elections (a model). The fix of bug 44 caused it.

## How it showed

An operator cancelled timers that stood in the way of a split, and resharded. A group lost both steps, and could not repeat the resharding.

## Cause

The repeat checks the timers too, and a group that is apart refused `timers cancel`. It also never looked again at what had stopped it.

## Fix

As for [bug 200](bug-200-apart-group-has-no-way-back.md): such a group lists and cancels timers, and tries again every three seconds.

## Test

`LostMajorityTest.timersThatStandInTheWayOfALostReshardingCanBeCancelledAgain`, which was seen to fail without the fix.

## Scripts

`lost-resharding-stuck-on-timer` passes, also with `CONTROL=1`, once its table is declared `.shardedByKey()`.

## Cost

None.
