# Bug 231: a move took a shard's `cx.now()` back

Found by the tester of the core (a model).

## How it showed

The new group's clocks were 400 ms behind the old one's. A row that each update set to `cx.now()` went back by that at each move.

## Cause

Each group has its own time, and the hand-over carried ids but no time.

## Fix

The last parcel has the old group's time. If that is ahead by up to 1 s, the new group's time stands still at it, as after a small step back
of its own clocks.

## Test

`ShiftingShardsTest.aShardsTimeDoesNotGoBackInAGroupWhoseClocksAreALittleBehind`, seen to fail without the fix.

## Scripts

`move-turns-now-back` passes, also with `CONTROL=1`.

## Cost

The new group's other shards see that step too. Timers do not, since they wait for its own clocks. A parcel is 8 bytes longer, and the fix
begins at cluster version 3.
