# Bug 54: two live copies of one voter both counted as caught up

Found by the tester of suspected losses on disks (a model).

## How it showed

The old machine woke, elected a leader with a replica that was behind, and 10 of 20 acknowledged updates were lost.

## Cause

Having joined was a process's own belief, and nobody could take it back.

## Fix

Each consensus message says where in the log its sender joined. A leader tells its followers where a new process will join,
with the entry that lets it, so a quorum knows before it does. Ballots pass that list on. A message from an older process is
dropped and answered with the list, and that process then counts as restarted (`Joins`).

## Test

`ReturningReplicaTest.aProcessThatWakesAfterItsCopyHasJoinedMakesUpNoMajority`, with 3 and 5 replicas, seen to fail without
the fix. 200 random seeds passed.

## Scripts

`two-copies-of-a-voter` passes, also with `CONTROL=1`.

## Cost

A few bytes in each consensus message. It begins at cluster version 3.
