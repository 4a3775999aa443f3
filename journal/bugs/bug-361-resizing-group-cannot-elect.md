# Bug 361: in the middle of a change of size, a healthy majority could not elect a leader

Found by seed 1090 of the simulator. The fix of bug 38 caused it.

## How it showed

`replicas 5` had added two replicas to a group of three, and they were not started yet. The leader crashed, and the other two took no
updates. The same happened in a shrink, with one voter and the replica that had just lost its vote both away.

## Cause

With one or two votes, an election that lacks a caught-up voter waits for the others that it asks. The fix of bug 38 had larger groups ask
the first replica without a vote too, and so made them wait for it whenever any voter was silent.

## Fix

A majority that has caught up waits for nobody, as in 0.2.0. Elections that rest on restarted replicas wait as before.

## Test

Both cases of `LostVotesTest.aMajorityThatHasCaughtUpElectsWithoutThatReplica`, and the seed in `RunTest`. All were seen to fail before.

## Scripts

`growing-group-cannot-elect` failed before. It passes, also with `CONTROL=1`, and so do those of bug 38.

## Cost

None.
