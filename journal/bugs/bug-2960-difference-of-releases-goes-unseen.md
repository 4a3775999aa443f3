# 2960: A difference between two releases went unseen if the other was down or late

Found by a tester of 0.6.0 (a model), and reopened by a review of the known bugs (a model).

## How it showed

An update that two releases compute differently stood if the group's replicas of the other release were down, catching up or over 200 ms late. Nobody ran it again,
a late finding was dropped, and `upgrade` then closed the way back. It has no script, since the two real releases are not known to differ.

## Cause

`Panel` forgot a block once it was logged, and the gate knew nothing of disputes.

## Fix

While the cluster's version is below its release's, a leader keeps the blocks that had no second opinion (`SkippedBlocks`). It sends them to the other release once that is prompt again.
They are ordinary proposals, which 0.6.0 runs on the states in its window.

A replica of the newer release that sees a difference, as leader or as follower, in time or late, logs an error and stores an `Objection` in its folder. It then answers the roll call
with no later version than the cluster's, so `upgrade` is refused and names the update. The gate now asks every replica, and not only every process.
The file holds for one release. To consent, an operator deletes it and restarts the node. Bugs [3900](bug-3900-lost-disk-opens-the-gate.md) and [3901](bug-3901-oldest-skipped-blocks-expire.md) followed.

[What cannot be fixed](../upgrades-with-no-pause.md#blocks-that-the-other-release-has-not-run) has the options and what remains.

## Test

`DisputeOfReleasesTest.anUpdateThatStoodWithoutTheOlderReleaseShutsTheGate`, `soDoesOneThatANewerFollowerComputedLate` and `blocksThatComeOutTheSameLaterLeaveItOpen`, with two planted bugs.

## Cost

Until `upgrade`, a leader holds up to 10 s of commands, in at most a sixteenth of its room for old snapshots. `upgrade` is also refused while a replica is down inside a running node.
There is one new file, `releases-differ-MARK`, which 0.6.0 ignores. No message has changed.
