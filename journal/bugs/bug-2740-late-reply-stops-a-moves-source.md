# Bug 2740: a late reply to an outside call stopped the leader that its shard had left

Found by market seeds 1065, 1088 and 1145 at `62ba3239`.

## Cause

A move's source deletes a shard's rows a few in each block, so a call's row by id outlasts the call itself. A reply that came meanwhile followed the first row, missed the second, and threw.
`stillframe timers`, given an id, and the test kit's idle time looked in the same way.

## Fix

`Timer.find` finds nothing in a shard whose rows are partial, so the reply is dropped and the new group tries again. Calls of a paused shard do not fall due.

## Test

`HalfMovedCallsTest`, with two planted bugs. No tester has tried the fix.
