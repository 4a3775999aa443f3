# Bug 367: a component that a shard key is made of changed its type, and calls missed their rows

Found by the tester of the core (a model).

## How it showed

A constructor made the key with `Objects.hash(owner, id)`. A version made `owner` a `UUID`, whose JSON is the same, and then found 2 of 20 rows.

## Cause

`Listing` knew a component only by its name, and the JDK's method takes any object.

## Fix

The listing has the type of each component that it loads, with its type arguments.

## Test

`AlteredShardKeysTest.norMayTheTypeOfAComponentThatItIsMadeOf`, seen to fail without the fix.

## Scripts

`retyped-component-changes-shard-key`, also with `ENUM=1`.

## Cost

Such a constructor's other components cannot change their types either, if it reads them. The digests have changed, so a method with such a key that an
earlier build of 0.3.0 removed returns only under another name, or with its tables declared.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
