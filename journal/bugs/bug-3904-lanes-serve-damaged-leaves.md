# 3904: Lanes served rows from a leaf that had been damaged in memory

Found by the author of the fix of bug 3532 (a model), from reading.

## How it showed

A bit flipped in a reader's store, and the reader answered with the wrong row. `row-damaged-in-memory-is-served` flips one in a real process.

## Cause

Only the store's writer checked a leaf's checksum.

## Fix

Whoever copies a leaf checks it, so a lane ends its node too. That covers every scan, and every lookup in a table without a hash index.

**The script still fails,** since its table has a hash index. [That, and what the rest would cost](../damaged-memory.md), has a file of its own.

## Test

`DamagedMemoryTest.norIsSuchARowServedFromItsLeaf`.

## Cost

None that could be measured, on pages of 15 to 22 µs.
