# Bug 198: after forced elections in two groups, a stale copy of a shard won

Found by the tester of the fixes to forced elections (a model). The fix of bug 44 caused it.

## How it showed

g0 lost a move of a shard to g1, and a resharding. g1 was forced too, with whole disks. g0 got the shard back with its old rows, and g1
deleted the only whole copy.

## Cause

g0 repeated the resharding with its stale holders, and gave each new home the resharding's epoch, which g1's had too. That erased the
evidence that g1's home was later, and the lower group number won the tie.

## Fix

A home that comes of a repeated resharding keeps the latest epoch of the homes that it comes of (`Plan.repeatedOn`). It loses to the
real resharding's, and to that of a group which repeated it too but remembers a later move. The group then takes the true epoch from the others.

## Test

`LostMajorityTest.aRepeatedReshardingDoesNotWinBackAShardThatLeft`: a split and a merge, repeated by one group or both. All four cases
were seen to fail without the fix.

## Scripts

`two-forced-elections-delete-shard` passes, also with `MERGE=1` and `CONTROL=1`, once its table is declared `.shardedByKey()`, which
`reshard` has since come to require.

## Cost

None.
