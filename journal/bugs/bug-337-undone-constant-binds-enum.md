# Bug 337: after a rollback, an enum that a shard key's constructor uses could gain no other constant

Found by the tester of the fixes to shard keys (a model).

## How it showed

A version added the constant `IT`, and was rolled back. The next added `ES`, and was refused for a constructor that had not changed.

## Cause

The fix of bug 209 wanted one recipe to include the other. Their digests had no names, so a new constant looked like a changed one.

## Fix

A constant's digest has its name. Two recipes agree if their code and the constants that both have are the same, and the history keeps the constants of both.

## Test

`ReturningShardKeysTest.anotherConstantMayTakeThePlaceOfOneThatARollbackTook`, seen to fail without the fix.

## Scripts

`undone-constant-binds-enum`.

## Cost

The history holds the constants' names. A constant that a rollback took must still return as it was, which includes its place.
