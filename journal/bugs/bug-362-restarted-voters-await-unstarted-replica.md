# Bug 362: three voters that were all up elected nobody while an added replica was not started

Found by the tester of the fixes to forced elections (a model). The fix of bug 38 caused it, and that of bug 361 left it.

## How it showed

`replicas 5` had added two replicas to a group of three, and they were not started yet. Two or three voters restarted with whole disks.
There was no leader 30 s later, and `replicas 3` needs one.

## Cause

`Campaign.mayBeOutdated` waits for every replica without a vote that is asked. In 0.2.0 only one or two voters asked any. The fix of bug 38
had all groups ask the first, so all waited for it, though that fix needs its answer only with an even number of votes.

## Fix

That wait applies to one or two voters, as in 0.2.0. `isWitnessed` still guards bug 38: any majority of an even number of votes leaves a
majority of the odd number below it, so nothing is held by the replica without a vote alone.

## Test

Both cases of `LostVotesTest.anOddNumberOfVotersThatHaveAllRestartedElectWithoutTheAddedReplicas` were seen to fail before.

## Scripts

`restarted-voters-await-unstarted-replica` passes, also with `CONTROL=1`, and so do those of bugs 38 and 361.

## Cost

None. Four or six voters still wait for the first added replica if half of them restart, since they cannot tell a growth from a shrink.
That is the cost of bug 38.
