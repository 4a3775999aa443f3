# 1421: A forced replacement and a forced election made two majorities

Found by a tester of 0.4.0 (a model).

## How it showed

Two of three machines hung. After `replace --force` and `force-election` they woke, both sides acknowledged updates, and the old
side's were lost.

## Cause

The forced election counted the empty successor, while the old machine still counted on the other side.

## Fix

`force-election` refuses if the replicas that do not answer, with the old machines of empty successors, make a majority.
`--old-machines-gone` is the operator's word that those can never run. No rule can tell a dead machine from one that is cut off.

## Test

`ForcedSuccessorTest` failed without the fix, and passes with it. The script is `forced-replacement-splits-group`.

## Cost

One more flag when a lost majority is replaced.
