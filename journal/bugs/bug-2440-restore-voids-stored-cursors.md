# Bug 2440: a restored cluster rejected the cursors in its own rows and messages

## Cause

Cursors were encrypted with a hash of the cluster's secret, which a restore replaces. A job that paged by messages could then neither go on nor tell where it had been.

## Fix

[Each index stores its key](../cursors.md#the-key-and-what-a-proof-reveals), so a backup has it, and a proof reveals no other index's.

## Test

`CursorsTest.itGoesOnInARestoredCluster` and `CursorProofTest`.
