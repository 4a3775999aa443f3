# Bug 257: a forced group left its shards in a group that was gone

Found by the tester of forced elections (a model). The fix of bug 222 caused it.

## How it showed

g1's shards were moved to g0, and g1 was removed. g0 lost its majority, and the moves with it. After the forced election `status` said
healthy, and those shards were `unavailable` until the next `deploy`.

## Cause

`Ownership` took a home in a group that is gone for settled. That is right for a removed service, which a deployment places anew, and wrong
for one that takes calls.

## Fix

A deployed shard that no group claims, and whose last known group is gone, goes to the lowest group that is apart. It is empty there, as
is any shard that arrived in lost entries. A higher group waits until the lower has claimed it.

## Test

`LostMajorityTest.aShardWhoseLastKnownGroupIsGoneGetsOneHome`, seen to fail before the fix where no group remembers the move.

## Scripts

`forced-group-homes-shard-in-removed-group` and `removed-group-keeps-forced-group-apart` pass, the first also with `CONTROL=1`.

## Cost

None.
