# Bug 219: two old disks of five lost an acknowledged update

Found by the lead (a model), going through the exceptions that the manual stated.

## How it showed

In a group of five, three replicas committed an update. Two of them came back with older copies of their disks while the third was
paused. The four that ran elected a leader, and a `fresh` read gave 0 for the acknowledged 1.

## Cause

`Quorum` took one more than a majority of restarted replicas for enough. That allows for only one old disk, where P1 promises any minority.

## Fix

That quorum is gone. What is left is a majority that has caught up, or every replica. No smaller one is safe: four restarted replicas of
five cannot tell this case from a power cut that the fifth did not survive.

## Test

`ReturningReplicaTest.aMinorityOfOldDisksCannotOutvoteTheLastReplicaThatRemembers`, seen to fail without the fix. `RandomFaultsTest` and the
simulator now roll back or corrupt any minority of disks. Two tests relied on that quorum and were replaced: the one of a power cut now
wants every replica, and `aVoterThatForgotAnEarlierVoteDoesNotMakeUpABareMajority` has its leader elected by replicas that stayed up.

## Scripts

`two-old-disks-lose-updates` failed before, and passes, also with `CONTROL=1`.

## Cost

Availability. Once a group of 5 or 7 has lost its majority, it waits for every replica, as a group of 3 always did. A machine that is gone
must be started on an empty disk, or replaced. Nodes of 0.2.0 keep their rule until they are upgraded.
