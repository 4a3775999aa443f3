# Bug 232: a forced group that was copying a shard to a dead group stayed apart

Found by the tester of the earlier fixes (a model).

## How it showed

g0 waited to hear from g1, which was lost, and `group remove g1` waited for g0's move to it to end.

## Cause

A group that was apart gave up its moves only once every other group had answered.

## Fix

It gives them up at once. Only a shard that it has already claimed waits for the others' word.

## Test

`LostMajorityTest.aGroupThatIsApartGivesUpAMoveToADeadOne`, seen to fail before the fix.

## Scripts

`apart-group-waits-for-dead-move` passes.

## Cost

None.
