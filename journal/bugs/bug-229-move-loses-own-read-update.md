# Bug 229: after a move, `@ReadsOwnService` updates lost each other's writes

Found by the tester of the core (a model).

## How it showed

A deposit got its balance through another service, and stored it. Just after its shard had moved, two deposits of 1 were both acknowledged
with 1.

## Cause

Between the claim and the release, both groups have the shard. A try that began then read its own rows in the old group, and `OwnReadings`
(bug 2) checked only what was read in the new one.

## Fix

It checks them in whichever group they were read. Their keys are the same in both.

## Test

`ShiftingShardsTest.whatAnUpdatesCallsReadInItsShardsOldGroupIsCheckedInTheNew`, seen to fail without the fix. It tests the rule alone: simulated
load hit that moment too seldom.

## Scripts

`move-loses-own-read-update` passes, also with `CONTROL=1`.

## Cost

For such an update, a call that moves to any group now counts as reading its whole shard, so it takes turns with all that write there.
