# Bug 2: What an update read in its own shard through a call was not checked

Found by the tester of consensus and disks (a model).

## How it showed

100 acknowledged deposits, each marked `@ReadsOwnService` and taking the balance from a call, left a balance of about 60.

## Cause

`Trial` checked only the rows that the update itself had read.

## Fix

A chain that may come back into the updating shard lists what it reads there (`OwnReadings`), and returns that with its
answer. Any write to those rows after the frame is a conflict, also one by a try of the same frame, and a claim on them
holds such tries back too (`Premises`).

Past 256 KiB of keys, or if a call has moved and entered the group, the whole shard counts as read. Before cluster version 3
these reads run on the leader, since a reader of 0.2.0 would list nothing.

## Test

`PremisesTest.whatItsCallsReadInItsShardIsUnchangedAtItsCommit`, with gets, scans, many keys, `askEach`, a way back through
another service, and a moved call. All seven cases were seen to fail without the fix. `otherRowsOfItsShardMayChange` shows
that other rows cause no conflict.

## Scripts

`own-shard-read-loses-update` passes, and so does its control.

## Cost

Such updates of one row take turns, each with its own round of reads. No format changes.
