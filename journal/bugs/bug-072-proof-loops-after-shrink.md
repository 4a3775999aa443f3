# Bug 72: Proofs during a shrink put a node's thread into an endless loop

Found by the tester of suspected losses (a model).

## How it showed

Reads with proofs during `replicas 3`, on an uneven network, left nodes spinning in `Canvass.retry`, and could stop a group.

## Cause

The loop looked among the present replicas for one that had signed, and never ended if every signer had left.

## Fix

It first asks whether any present replica has signed, and otherwise takes the next.

## Test

`CanvassTest`, which was seen to run out of time with the old loop.

## Scripts

`proof-hangs-after-shrink` and `proof-stops-group-after-shrink` pass, and so do their controls.

## Cost

None.
