# Bug 12: a new shard key or key constructor put stored rows out of reach

Found by the tester of writing and changing an application (a model).

## How it showed

A service returned after a rollback with another `@ShardKey`, and found 4 of 20 rows. A key's new constructor lower-cased it, and
a stored row could be neither got nor deleted.

## Cause

Shard keys were compared only with the running version. A stored key only had to decode.

## Fix

A service's [history](bug-008-returning-table-zeroes.md) holds each method's shard key, with its enums' constants. `Returns`
compares those when a removed service or a table with rows comes back. A sharded service that 0.2.0 left with rows returns only in
a jar that has run, or with declared tables.

Each stored key must encode to the same bytes again (`Tables.findableKey`), also while the deployment's fence is up.

## Test

`ReturningServiceTest.itKeepsItsShardKeysUntilItIsDropped` (two cases) and
`ReturningTypesTest.aKeysNewConstructorMayNotChangeAStoredKey`. All were seen to fail without the fix.

## Scripts

`returning-service-other-key` and `key-constructor-hides-rows` failed before the fix. After it both pass by the refusal, and with
`CONTROL=1` find their rows.

## Cost

None beyond the refusals.
