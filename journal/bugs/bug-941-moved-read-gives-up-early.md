# Bug 941: a read that moved to its group gave up long before its deadline

0.3.0 has it too. No answer was wrong.

## How it showed

A read failed with `unavailable`, "no replica that has the call's rows at its frame can be reached", with seconds of its deadline left.
`moved-read-gives-up-early` pauses a group's only replica for 0.7 s, 20 times, under reads with a deadline of 5 s. In one run each, 16 of 398 reads failed so, and 20 of 357 on 0.3.0.

## Cause

`Relays` leaves a node that is silent for twice 60 ms, and asked each replica of a group once. So a group of one had 120 ms, and a group of three had 360.

## Fix

Such a call now fails early only if every replica declines it. Otherwise it asks the silent ones every 200 ms whether they have it, until its deadline, and sends it again to one that has not.
Meanwhile the group counts as in trouble, as it does when a fetch goes unanswered, so the read is offered to another node or given back to the one that relayed it.

The price is that a call which is on its way when its group is cut off is refused at its deadline, and not sooner. That was always so for a fetch.

## Tests

`LingeringCallsTest`, whose three cases fail without the fix, and the script.
