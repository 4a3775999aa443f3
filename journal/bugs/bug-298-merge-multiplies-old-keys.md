# Bug 298: a merge multiplied the idempotency keys from before the upgrade

Found by the tester of the last fixes (a model). It is a gap in the fix of bug 283.

## How it showed

A split from 2 shards to 4 and a merge to 1, soon after `stillframe upgrade`, turned 19 MiB of keys into 68 MiB. The service's keyed
updates were then `overloaded`.

## Cause

A merge copies each old key to its shard's heir, and the original stays until it expires. `Obstacles.oldKeys` counted only a split's copies.

## Fix

It counts the shards that get a copy as the `Sorter` does (`Plan.otherHeirsOf`), in a merge too.

## Test

`IdempotencyKeysTest.soIsAMerge`, in which a new key was seen to be refused without the fix.

## Scripts

`merge-multiplies-old-keys` passes, also with `CONTROL=1`. So does `split-multiplies-old-keys`.

## Cost

Such a merge must wait for up to `idempotency_ms` after the upgrade. Each merge reads its service's keys once more.
