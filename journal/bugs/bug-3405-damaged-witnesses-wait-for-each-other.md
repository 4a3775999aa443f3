# 3405: Groups with one damaged disk waited for each other

Found by a tester of the voters' core (a model), with `whole-restart-with-one-damaged-disk-hangs`.

## How it showed

Three shared nodes stopped in turn, and the last had one damaged page of each group. No group elected again, and `status` asked for replicas that were running.

## Cause

Only the replica with the longest log is backed by all, and it answered as a witness only if it had a state. It gets one only once its group commits, which needs the other groups' answers.
The script was unsteady because that takes a log which is strictly the longest, and a checkpoint later than any peer's, in two groups.

## Fix

Such a candidate takes the witnesses' row from its log. If the row is older than its log, a majority has it, so the candidate asks all its backers for theirs, and answers once fewer than a majority lack a state.
That question is a new message, and waits for cluster version 7. `status` now says to look at what the named groups wait for, if they all run.

## Test

`OldVolumesTest.groupsWhoseBestLogsHaveNoStateVouchForEachOther` arranges the cause, and `aWitnessWhoseBestLogHasNoStateStillKnowsOfOldDisks` shows that the answer is no weaker.

## Cost

None.
