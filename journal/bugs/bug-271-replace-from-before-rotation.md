# Bug 271: a copy of the folder from before a rotation gave new nodes the retired keys

Found by the tester of the operator's tools (a model).

## How it showed

`replace` succeeded and fenced the old machine. Every peer then turned the new node away, and the group stayed one short.

## Cause

`Issuer` copied the secrets of any node's folder that was at hand. Only `cluster.toml` was checked, which a rotation does not change.

## Fix

Each node reports how far its keys have been rotated. `replace`, the commands that add nodes, and `rotate` refuse a folder that is behind any node.
One that is ahead still works, so a node can be replaced in the middle of a rotation.

## Test

`OtherCopiesTest.aCopyFromBeforeARotationOrAReplacementHandsOutNoKeys`, seen to fail without the fix.

## Scripts

`replace-from-before-rotation` passes by the refusal, and with `CONTROL=1`.

## Cost

One more gauge.
