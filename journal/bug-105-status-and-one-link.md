# Bug 105: `status` said that all was well, with hung disks or a cut link to a leader

Found by the tester of the operator's tools (a model), and the tester of public reports about other systems (a model). The third part is
[the signing key](bug-105-wrong-signing-key.md).

## How it showed

With both followers' syncs hung, no update was committed, and `status` said healthy. With only its link to one leader down, a ready reader
failed every update of that group.

## Cause

Readiness compared a replica's seal with the stable frame, which stands still with it. A node sent updates only straight to the leader,
unless that was its own sibling.

## Fix

A replica that has certified nothing for 3 s is not ready. A leader that has uncommitted blocks by then says so, and `status` calls the
group `STUCK`. Every other copy of a command that has twice had no reply goes by way of another replica of the leader's group.

## Test

Both cases of `PartialFaultsTest`, which were seen to fail without their fixes, and `StatusReportTest`.

## Scripts

`status-hung-disks` passes by `STUCK`, and `one-link-blocks-updates` with no failed update. Both pass with `CONTROL=1`.

## Cost

While the link is down, each update at that node takes 300 ms more.

## Messages

The tester of the unscripted remainders (a model) cut the link between two leaders, and a message had not run 36 s later.

From cluster version 3, a queue whose receiver has been silent for 1.5 s also sends its first 16 KiB, or one message, by another replica of that group, twice a second.
A message that comes again after so long is acknowledged both ways. `PartialFaultsTest.soDoMessagesAndTheirAcknowledgements` was seen to fail without this.
`cut-leaders-stop-messages` passes, also with `CONTROL=1`.

While the link is down, a queue moves by only that much in about 2 s, and `status` may say that its receiver does not answer. A group of one replica has no way around.
