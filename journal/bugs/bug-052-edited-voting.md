# Bug 52: nodes accepted a hand edit of `voting`

Found by the tester of suspected losses (a model).

## How it showed

With `voting = 1` on all hosts, one replica of three acknowledged alone.

## Cause

Before a first change of nodes, nothing that a node stored named the votes.

## Fix

At epoch 0 a file must give every replica a vote. Later epochs are compared with the stored roster, which under cluster
version 3 a node now keeps from its first start.

## Test

`MixedFilesTest.aHandEditOfTheVotesOrTheVersionIsRefused`, seen to fail without the fix.

## Scripts

`edited-voting-accepted` passes, since nothing takes the file. With `CONTROL=1` the lone replica answers `unavailable`.

## Cost

None.
