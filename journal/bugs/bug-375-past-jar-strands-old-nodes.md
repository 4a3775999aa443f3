# Bug 375: during an upgrade, a rollback was taken that nodes of 0.2.0 could not load

Found by the tester of the fixes to rollbacks (a model). The fix of bug 345 caused it.

## How it showed

A jar of 0.1.0 with a costly initializer was deployed through a new node. The two of 0.2.0 could not load it, and no update ended.

## Cause

A past jar had its leeway under every cluster version.

## Fix

It has it only after `stillframe upgrade`, and the refusal says so.

## Test

`UnloadableApplicationTest.butNotWhileNodesOfTheLastReleaseMayHaveToLoadIt`, seen to fail without the fix.

## Scripts

`past-jar-strands-old-nodes`.

## Cost

None.
