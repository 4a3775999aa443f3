# 3532: A reader saved rows that had been damaged in memory

Found by the author of kept rows (a model), from reading.

## How it showed

A bit that flipped in a reader's store was written to its kept rows, or to a page on disk, under a sound checksum. The wrong row then outlived every restart, until it was overwritten. It has no script.

## Cause

Rows are proved when they arrive, and files have checksums, but nothing covered the time between, which can be months.

## Fix

A leaf's cell ends with a CRC-32C. The store's writer checks it whenever it takes rows from a leaf: to change it, index it, move it, send it to disk or save it. A mismatch ends the node, whose files are then still sound.
The checksum is no part of the leaf, so the files of 0.6.0 are read as they are.

| Option that was not built | Why |
|---|---|
| Prove the restored rows against the group's root | A reader lacks the rows that no read uses and the large values, so it needs the voters to walk every table. That is the copy which the files save |
| A running sum for each table | A change of a row on disk would have to read the old row |
| Check at each lookup too | Lookups through a hash index read a value in place, or from a bucket, and never see the leaf |

So a lane can still serve a damaged row [through such an index](../damaged-memory.md), but a restart cures it. Damage on the heap is not covered, such as in a block on its way to the file, or in the branches that lead to the leaves.

## Test

`DamagedMemoryTest` flips every bit of a leaf before it is saved, and one before a neighbour's change and before it goes to a page.

## Cost

Four bytes for each leaf of up to 16 rows, and a checksum of some hundred bytes each time that the writer loads or stores one. The speed was not measured.
