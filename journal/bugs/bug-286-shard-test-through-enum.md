# Bug 286: `reshard` missed a service's class that came from an enum constant

Found by the tester of the fixes to the operator's tools (a model).

## How it showed

As [bug 278](bug-278-reshard-changes-others-shard-test.md), with the class in a field of an argument's enum.

## Cause

Only classes that the method's own run loads were counted.

## Fix

Those of every static initializer count too.

## Test

`ShardNumbersTest` has the case, seen to fail without the fix.

## Scripts

`shard-test-through-enum` passes by the refusal, and with `CONTROL=1`.

## Cost

A shared helper that tests ownership is refused if any constant holds a service's class.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A service whose shards' numbers may be used now says that it can be resharded, which `ReshardableTest` and this bug's script test.
