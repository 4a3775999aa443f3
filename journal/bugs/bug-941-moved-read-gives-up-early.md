# Bug 941: a read that moves to its group gives up long before its deadline

This is open, and 0.3.0 has it too. No answer is wrong, and the read can be sent again.

## How it shows

A read fails with `unavailable`, "no replica that has the call's rows at its frame can be reached", with seconds of its deadline left. The script
`reader-holds-ten-times-its-memory` met that once on a very busy machine, after its reader had dropped a table.

`moved-read-gives-up-early` pauses a group's only replica for 0.7 s, 20 times, under reads with a deadline of 5 s. In one run each, 16 of 398 reads failed so, and
20 of 357 on 0.3.0. Without the pauses, all 1,679 were answered.

## Cause

`Relays` leaves a node that is silent for twice 60 ms, and asks each replica of a group once. So a group of one has 120 ms, and a group of three has 360.

## Options

None has been tried. Waiting for the last replica until the deadline would answer these reads, but would also delay the refusal of every read that moves to a group which is cut off.
