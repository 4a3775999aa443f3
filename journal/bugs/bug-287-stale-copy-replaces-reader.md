# Bug 287: a copy from before `rotate authority` could still replace a reader

Found by the tester of the fixes to the operator's tools (a model).

## How it showed

`replace` succeeded, told no node, and wrote one that never joined.

## Cause

To that copy every node is untrusted, so none reported its keys ([bug 271](bug-271-replace-from-before-rotation.md)).

## Fix

A copy is refused if nodes answer and it trusts none.

## Test

`RotationTest.nodesRefuseOldCertificatesAndClientsTheOldAuthority`, seen to fail without the fix.

## Scripts

`stale-copy-replaces-reader` passes by the refusal, and with `CONTROL=1`.

## Cost

None.
