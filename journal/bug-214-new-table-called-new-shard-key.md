# Bug 214: a new table or constant was taken for a new shard key

Found by the tester of the second fixes (a model).

## How it showed

A shard key's constructor used a static field. A version that only added a table or an enum constant to that class was refused.

## Cause

The fix of bug 177 digested the whole static initializer of each class whose field the constructor reads.

## Fix

`Listing` leaves static initializers out. A changed constant is safe for retries since
[bug 209](bug-209-retry-after-component-shard-key.md), so that case has moved from `AlteredShardKeysTest` to `ReroutedRetriesTest`.

## Test

`AlteredShardKeysTest.aClassWhoseConstantItUsesMayGainAnother`, seen to fail without the fix.

## Scripts

`new-table-called-new-shard-key` passes, also with `CONTROL=1`.

## Cost

`deploy` takes a change to a constant that a shard key is made from.
