# Bug 283: a split multiplied the idempotency keys from before the upgrade

Found by a tester of the operator's tools (a model).

## How it showed

A split from 2 shards to 10, soon after `stillframe upgrade`, turned 15 MiB of keys into 78 MiB. The service's keyed updates
were then `overloaded`.

## Cause

A key from before cluster version 3 records no shard key, so every heir of its shard gets a copy. Nothing asked whether the
copies fit.

## Fix

Before it copies its first rows, each group counts those copies on a worker (`Obstacles.oldKeys`). It refuses the split if they
would bring its keys past three quarters of their room.

## Test

`IdempotencyKeysTest.aSplitIsRefusedWhileTheCopiesOfOldKeysWouldNotFit`, which was seen to fail without the fix.

## Scripts

`split-multiplies-old-keys`.

## Cost

Such a split must wait for up to `idempotency_ms` after the upgrade. Each split reads its service's keys once more.
