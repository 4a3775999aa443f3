# Bug 173: after the upgrade, the jar before the running one could not return

Found by the tester of the fixes to deployments (a model).

## How it showed

Under 0.2.0, a version changed the result of a read that only another read of its own service calls. After the upgrade to 0.3.0, the
rollback across that change was refused.

## Cause

The fix of bug 7 compares every read that is named anywhere, also one that can never meet the other version.

## Fix

A rollback spares a read of a service with one shard if, in both jars, no update and no other service's code leads to a call of it
(`OutsideCalls`). Its callers then run in the same shard at the same frame, and so in the same version. The other reads that 0.2.0 let
change are those of bug 7, across which a rollback would give wrong answers, so that is still refused.

## Test

`LocalReadsTest.oneThatOnlyItsOwnServicesReadsCallMayChange`, seen to fail with the sparing edited out. Seven other ways of reaching
the read are still refused.

## Scripts

`upgrade-ends-rollback` passes, also with `CONTROL=1`. `helper-hides-call` and `own-read-across-versions` pass.

## Cost

A rollback that would be refused first reads both jars' code once more.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
The exception for reads that only their own service calls is gone, so such a rollback is refused with its reasons.
