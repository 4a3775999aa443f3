# Bug 247: after a merge, a retry was denied if its key had also been used in the other shard

Found by the tester of the fixes to moves and shard keys (a model).

## How it showed

One idempotency key had committed a different call in each shard. After a merge, the exact retry of one got `bad_request`.

## Cause

The heir had both receipts, and compared the call with the first alone.

## Fix

Before it refuses, it looks among the others under that key.

## Test

`IdempotencyKeysTest.aKeyThatTwoMergedShardsKnewAnswersBothItsCalls`, seen to fail without the fix.

## Scripts

`merge-denies-shared-key` passes, also with `CONTROL=1`.

## Cost

None.
