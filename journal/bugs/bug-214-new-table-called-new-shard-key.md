# Bug 214: a new table or constant was taken for a new shard key

Found by the tester of the second fixes (a model).

## How it showed

A shard key's constructor used a static field. A version that only added a table or an enum constant to that class was refused.

## Cause

The fix of bug 177 digested the whole static initializer of each class whose field the constructor reads.

## Fix

`Listing` leaves out the statements of an initializer that only set other fields. To leave it out whole caused
[bug 243](bug-243-changed-constant-hides-rows.md).

## Test

`AlteredShardKeysTest.aClassWhoseConstantItUsesMayGainAnother`, seen to fail without the fix.

## Scripts

`new-table-called-new-shard-key` passes, also with `CONTROL=1`.

## Cost

None. A new constant whose value has a condition in it, or a `static` block, is still refused there.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
