# Bug 1124: asking whether a shard had room could stop a leader

Found by the simulator, among the first 200 seeds of `Run.atomic`. Nothing was lost.

## Cause

A move's target, and a group in a resharding, check that their certified state has room. If that state's last writes still waited for a page from the disk, asking for its size raised a `PageMiss` on the replica's thread, which stops the replica.

## Fix

`DiskRoom` now measures such a state without those writes, as it already did for the queues. The simulator also reports a stray `PageMiss` as a failed seed, where it used to end the whole run.

## Test

`DiskRoomTest` in `core` fails without the fix.
