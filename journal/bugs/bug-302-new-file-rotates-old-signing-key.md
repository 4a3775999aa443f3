# Bug 302: `rotate` handed out a replaced node's old signing key

Found by the tester of the operator's tools (a model). It is a gap in the fix of bug 272.

## How it showed

A second copy of the cluster's folder was given only the new `cluster.toml` after a `replace`. A rotation there succeeded, and the node stayed down at its next restart.

## Cause

`Rotation` checked the file against the cluster, but no node's folder against the file.

## Fix

It refuses a folder of an earlier generation than its node's, before it changes a file. So does the issue of a renamed certificate.

## Test

The end of `OtherCopiesTest.aCopyFromBeforeARotationOrAReplacementHandsOutNoKeys`, seen to fail without the fix.

## Scripts

`new-file-rotates-old-signing-key` passes by the refusal, and with `CONTROL=1`.

## Cost

None.
