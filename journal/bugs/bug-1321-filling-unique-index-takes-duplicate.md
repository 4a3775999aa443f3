# 1321: A unique index that was filling let a second row take a key

Found by a tester of 0.4.0 (a model).

## How it showed

Just after the deployment of a unique index over 100,000 distinct keys, an update gave one of them to another row, and was
acknowledged.

## Cause

A claim looked only at the entries that had been made so far.

## Fix

A claim is `unavailable` until every shard has entered its rows. A row that the function fails on would then have stopped all new
keys, also the one that mends that row. So the fill of a unique index passes over such rows, and stops at them only in a second
pass.

## Test

`FillingIndexTest.aKeyWhoseRowHasNoEntryYetIsNotGivenAgain` was seen to fail without the fix, and to pass with it. So was
`aRowThatTheFunctionFailsOnHoldsUpNoNewKeyAndCanGetOne`.

## Cost

No row gets a new unique key while the index enters its rows, which it also does after a lost majority. An atomic update that
claims keys borrows one more row of each shard, in the same round.
