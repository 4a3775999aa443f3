# 2142: After `replace --catch-up`, retired keys certified later frames

Found by the tester of the operator's tools (a model). The fix of bug 1626 caused it.

## How it showed

Two machines were replaced from one copy of the folder, and a third from another with `--catch-up`. That copy accepted a certificate of the
first two old keys for a frame from after their commands had returned.

## Cause

The command learned the machines from the nodes, which do not know when keys began and ended. It ended the retired keys at that moment.

## Fix

It takes those frames from the other copies' files, which `--other-copy` names. If a key stays undated, it refuses, unless
`--other-copy-lost` consents to the later end.

## Test

`OtherCopiesTest.itCanCatchUpWithThatReplacement` failed with the refusal and the merge taken out, and passes with them. The script
`catch-up-prolongs-retired-keys` now gives the other file.

## Cost

The operator must fetch the other copy's `cluster.toml`.
