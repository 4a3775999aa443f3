# 2501: `apply` gave running nodes new link ports, which cut them all off

Found on real processes. No release had it.

## How it showed

A file with a new `link_port` for each of three running nodes was applied. The controller's node took the epoch, and restarted at its new port before
it had told anyone. The next leader did the same. Those two then dialled new ports, and the third old ones. No group had a leader 80 s later.

## Cause

`apply` refuses to move a running node, unless that runs at its new address already. It took any answer over HTTP as proof of that. A node also
answers if only its link port differs, or if the new host is another name of its machine.

## Fix

The node's own roster must have the new address.

## Test

`StoredMembershipTest.anEditedFileIsAppliedOrRefusedWithTheReason`.
