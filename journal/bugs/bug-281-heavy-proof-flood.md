# Bug 281: a flood of proofs with few ranges and many bytes collapsed

Found by the tester of the clients (a model).

## How it showed

100 callers of a proof of one range and 7 MB of rows got 0 to 0.2 proofs a second, where one caller got 3 to 5. With heaps of 192 MiB a replica
ran out of memory in three of three runs, until the fix of [bug 135](bug-135-proof-shows-neighbours.md) reserved room for rows of format 2.

## Cause

Admission counted ranges and keys, and only after the read. So nodes spent their time and heap on reads that no proof could follow, and each of those
kept the room for its rows while it waited. A replica that needed over 40 ms for the rows was taken for silent, and another built them too.

## Fix

A proving read of [many rows](bug-353-long-reads-starve-modest-proof.md) starts again on the slow lane. There it may see only what is left of 8 MiB beside the large proofs under way
(`RowsBeingProved`), and is `overloaded` as soon as it has seen more. It gives its room back before its proof begins, and `Prover` counts its rows as ranges.

To refuse only in `Prover`, with lanes learning of that later, served 1.3 to 1.8 proofs a second.

## Test

`WideProofsTest.oneOfManyRowsIsRefusedBeforeItHasReadThem`, seen to fail without the fix under both cluster versions.

## Scripts

`heavy-proof-flood` passes, also with `CONTROL=1`: 3.4 proofs a second against one caller's 4.3. About 2% of the calls still ended in `deadline`, with
the collectors of three small heaps taking a third of four cores. Under cluster version 2 it served 3.9 and 4.5 a second, and no node ended.
`proof-flood-collapses` and `long-key-proof-always-overloaded` pass. `large-proof-flood` failed in one of four runs on a busy machine, with 3 late
proofs of keys. The room was then given back early for those too, and now is only for large rows.

## Cost

A node proves about 8 MiB of rows at a time, where a large heap had 16. A large proof that waits for a silent group keeps that share until its deadline.
For a call that has moved, all that it allocated counts as rows. Rows of format 1 are still built with no room reserved, one proof at a time.
