# 2171: An edited result could verify after the first group's removal

Found by the tester of the fixes to keys and proofs (a model). The fix of bug 2014 caused it.

## How it showed

After `group remove g0`, a reader proved a read with a null shard key that returned its shard's number. The proof also verified with the
other shard's number.

## Cause

The verifier accepted a run from any group that may have been the first, and nothing said which one the node had used.

## Fix

A node with no group signs its first group, and the verifier runs the read only from that one.

## Test

`RemovedGroupTest.thatShardsResultCannotTakeItsPlace` failed without the fix, and passes with it. The script is `edited-shard-result-verifies`.

## Cost

The statement of proof format 4, which no release has had, ends with that group's number unless it is 0. The verifier checks one more signature
for each removed first group.

## What is left

An earlier release's proof names no first group. After that group's removal, its result can be edited to what the code gives on another shard,
from the same proven rows.
