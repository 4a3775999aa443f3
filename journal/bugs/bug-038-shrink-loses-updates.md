# Bug 38: taking a vote away lost updates that a running replica still had

Found by the tester of moves, resharding and growth (a model), and the tester of suspected losses (a model).

## How it showed

After 3 votes became 2, or 5 became 4, the replicas that had missed updates elected a leader with those that had lost their
disks.

## Cause

All voters together make a quorum if one disk is whole. With an even number left, that disk may lack what the old majority
committed.

## Fix

Such a quorum now also needs the consent of the replica whose vote was taken. If that has the better log, it campaigns after
a second, leads without counting itself, and hands over once the others have caught up. Its refusal stops a forced election
too.

## Test

`LostVotesTest.whatOnlyTheReplicaWithoutAVoteStillHoldsIsKept`, from 3, 5 and 7 replicas, and
`theOthersWaitForThatReplicaWhileItIsDown`. All were seen to fail without the fix.

## Scripts

`shrink-loses-updates` and `five-to-four-loses-updates` pass, also with `CONTROL=1`. The fix of bug 39 now holds the change
back in both, so they were also run with that undone, and lost nothing.

## Cost

In the middle of a change of size, an election that rests on lost disks waits for one more replica.
