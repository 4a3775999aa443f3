# Bug 65: A row that each update set to `cx.now()` went back in time

Found by the tester of suspected losses (a model).

## How it showed

With one client whose update called a read and one whose did not, the row went back in an eighth of its changes, by up to 30
ms.

## Cause

A try was told the time of its frame, and committed a block or more later.

## Fix

The leader remembers the last time that each shard was told. A try that has been overtaken runs with the present block's
time. If that changes what it asks, it begins again and claims the shard's time, as it would a row. A timer from a group
whose time is up to 1 s ahead waits until its own group has reached it. The manual's caveat is gone.

## Test

`PremisesTest.aShardsUpdatesAreToldTimesInTheOrderOfTheirCommits`, for updates that ask the time after their calls and that
pass it to them. Both were seen to fail without the fix.

## Scripts

`now-goes-back` passes, and so does its control.

## Cost

An update that passes the time to a read takes turns with its shard's others that ask for the time. A timer between groups
can be later by the difference of their times, about 250 ms at most with right clocks.
