# Bug 307: with one follower isolated, the test kit's updates failed

Found by the tester of the clients (a model).

## How it showed

Ten updates beside an isolated follower ended in `outcome_unknown` for 11 seeds of 100, and for 65 with one group.

## Cause

Each attempt drew any running node, and waited 5 s for it. Two draws of the isolated one used the call's ten seconds up.

## Fix

A call tries other nodes first, and gives its first three attempts a second each.

## Test

`TestClusterTest.aCallLeavesANodeThatIsCutOff`, seen to fail without the fix.

## Scripts

`testkit-asks-isolated-node` passes, and with `CONTROL=1`.

## Cost

A seed whose calls are retried gives another run than before.
