# Bug 339: a method returned with another shard key if its enum had been renamed too

Found by the tester of the fixes to commands (a model). The fix of bug 337 reopened this part of bug 209.

## How it showed

An enum that printed "de" into a shard key returned under another name, and printed "deu". The same calls found 3 of 20 rows.

## Cause

Constants are compared by their class's name and their own, so the two enums had none in common, and seemed to agree.

## Fix

Two versions that each lack some of the other's constants must have the same enums.

## Test

`ReturningShardKeysTest.anEnumThatIsRenamedMayNotPrintOtherwiseOnItsReturn`, seen to fail without the fix.

## Scripts

`renamed-enum-changes-shard-key` passes by the refusal, and with `CONTROL=1`.

## Cost

Such an enum cannot be renamed while it lacks a constant that a rollback took.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
