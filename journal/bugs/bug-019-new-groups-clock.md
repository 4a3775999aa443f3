# Bug 19: one wrong clock in a new group moved a running cluster's time

Found by the tester of suspected losses (a model).

## How it showed

`group add`, with one new machine 8 hours fast, put `cx.now()` 8 hours ahead in g0 and fired its timers.

## Cause

A new group is ready before it is announced, so it hears no peer. `ClockSearch.settle` added its own idea of the downtime to the
founding stamp, and the announcement pulled every group up.

## Fix

The majority's time (bug 18) already kept a group of three from this. A new group of one replica still leapt, and took every
group's stamps 8 hours ahead. A group that is still new now adds no downtime: the cluster that it joins has been running, and
pulls it up.

## Test

`StrayClockTest.aNewGroupsWrongClockMovesNeitherTheTimeNorTheStamps` was seen to fail without the fix.

## Scripts

`new-group-clock-fires-timers` passes, also with `CONTROL=1`.

## Cost

None.
