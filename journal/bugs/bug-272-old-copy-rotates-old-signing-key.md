# Bug 272: `rotate` from a copy from before a `replace` put the old signing key back

Found by the tester of the operator's tools (a model).

## How it showed

The rotation succeeded, and its folders were copied to the hosts. At its next restart the replaced node stayed down.

## Cause

`Rotation` compared only epochs, and a replacement begins none.

## Fix

It makes the check that the other commands do (`AdminClient.requireKnownMachines`), before it changes a file.

## Test

The last line of the test of [bug 271](bug-271-replace-from-before-rotation.md), seen to fail without that check.

## Scripts

`old-copy-rotates-old-signing-key` passes by the refusal, and with `CONTROL=1`.

## Cost

None.
