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

## The second fix

An earlier release's proof names no first group, so its result could still be edited. The verifier now runs such a read in every way that the node
may have begun it, and refuses the proof if two give different answers. It also runs it under the later rules, and refuses it if those do not give
the same, since the read may have missed rows. `--allow-incomplete` takes both kinds. Asking for that with every old proof was the other option, and
would have taught people to always give it. `RemovedGroupTest` and `RefusedReadsTest` check both.
