# Bug 381: a generic record's argument changed its type, and calls missed their rows

Found by the tester of the fixes to types (a model). It is a gap in the fix of bug 367.

## How it showed

Methods went from `Page<String>` to `Page<UUID>`, whose constructor hashes its owner into the key, and found 2 of 20 rows.

## Cause

Only a method's signature says what a type variable stands for.

## Fix

The recipe of such a key has the method's argument type.

## Test

`AlteredShardKeysTest.norMayItsRecordsTypeArguments`, seen to fail without the fix.

## Scripts

`generic-component-changes-shard-key`.

## Cost

None of such a record's type arguments can change its kind, or its class if that is the JDK's.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
