# Bug 131: stalled inboxes crowded out healthy work, with no reply

Suspected from the code, and shown by a developer (a model).

## How it showed

150 shards sent 150 others more rows than the group had room for. None of ten deletes was served: they got
`outcome_unknown` after 5 s.

## Cause

Each cut went to the oldest jobs first. Those that waited were tried again and filled it, so no cut reached a younger job. Inboxes
also counted toward the 20,000 jobs at which a leader ignores every command.

## Fix

A job is *stalled* if its message has been refused, its shard is paused, or it has waited for `hold_ms` and claims nothing. That
includes an inbox that waits so long for its turn, without which the script still failed beside 17,809 jobs. When a
cut cannot reach every job, the stalled ones that it did reach go to the back, and the next cut passes over all that are stalled. So
each kind gets at least every second cut. Only commands count toward the 20,000. Updates that wait for a paused shard
[are bounded](bug-092-slow-group-refuses-others.md) like those that wait for a group.

## Test

`AdmissionTest.inboxesThatWaitForRoomKeepOutNoDelete`, which was seen to fail without the fix.

## Scripts

`stalled-inboxes-stop-updates` failed before the fix. It passes after it, also with `CONTROL=1`.

## Cost

On an overloaded leader, a stalled job is tried less often.
