# Bug 222: a group that was gone kept a forced group apart

Found by the tester of the earlier fixes (a model). The fix of bug 199 caused it.

## How it showed

Under 0.2.0 a service was rolled back, and its empty group removed. After the upgrade, a forced election that lost nothing left g0
waiting for the others to agree on where that service lay.

## Cause

`Ownership` waited for the shard's home to claim it, though that group no longer existed.

## Fix

Nobody waits for a home in a group that is gone. A group that holds a copy keeps it, and any other leaves the home as it is.

## Test

`LostMajorityTest.aRemovedServiceWhoseGroupIsGoneKeepsNoGroupApart`, seen to fail before the fix.

## Scripts

`removed-group-keeps-forced-group-apart` passes.

## Cost

None.
