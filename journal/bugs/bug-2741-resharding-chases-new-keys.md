# Bug 2741: a resharding's last step chased new idempotency keys

Found by market seed 1160 at `62ba3239`. Moves, reshardings and a deployment's erasure all wait for that step.

## Cause

`KeyThinning` read only as much in a block as it may log, which is 256 bytes with the least `checkpoint_bytes`. Updates add rows ahead of it as fast as that, so it was still going after 25 s.

## Fix

Only the rows that it changes count against that limit, and it reads at least 32 KiB.

## Test

`IdempotencyKeysTest.aReshardingEndsWhileNewKeysKeepComing`, with a planted bug. No tester has tried the fix.

## What is left

Rows that do change still go one or two in a block at that setting. Seed 1160, which has 30 s of keys, now tells another story, and still runs out of time in a resharding's last step. That story was not traced.
