# Bug 177: A keyed retry ran twice after a shard key was normalized in a lambda

Found by the tester of the fixes to updates (a model). It is a gap in the fix of bug 55.

## How it showed

`deploy` accepted a constructor that lower-cased the key inside a lambda. 12 orders, each retried under its key, left 23 rows.

## Cause

`Recipes` compared a set of the operations that flow into the key. It missed lambdas, instance methods, the jar's constants,
changes to a builder or an array, conditions and order.

## Fix

The flow is trusted only for a straight line of operations on strings and numbers, and its order now counts. For any other key,
`Listing` compares every instruction of the constructor and of the jar's code that it leads to.
[Bug 256](bug-256-enum-constant-hides-rows.md) adds the code behind its arguments.

## Test

`AlteredShardKeysTest.theChangeIsSeenWhereverItLies`. All nine cases were seen to fail without the fix.

## Scripts

`retry-after-lambda-shard-key` passes by the refusal. Its control passes.

## Cost

A constructor that makes its shard key in such a way cannot change its checks either. Its record may still gain fields.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
