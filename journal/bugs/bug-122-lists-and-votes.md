# Bug 122: old lists of nodes, 7 votes to 6, and a removed node's vote

Found by a reader of the code (a model).

## How it showed

None had been seen. The simulator shows the loss from 7 votes to 6.

## Cause

A node took its file's epoch unasked. The other two are the causes of bugs 38 and 41.

## Fix

An epoch is agreed before any file has it ([46](bug-046-two-commands.md)), and a node takes none that is unfinished from its
file ([47](bug-047-unfinished-file.md)), so lists follow each other one settled vote at a time. See
[38](bug-038-shrink-loses-updates.md) and [41](bug-041-paused-node-in-successor.md) for the rest.

## Test

`LostVotesTest.whatOnlyTheReplicaWithoutAVoteStillHoldsIsKept` with 7 replicas,
`HeldFolderTest.itsHolderNeverTouchesTheFolderThatTookItsPlace` and
`OtherCopiesTest.neitherARestartNorAReplacementAdmitsAGroupThatHasNotStarted`. Each was seen to fail without its fix.

## Scripts

It has none.

## Cost

That of those bugs.
