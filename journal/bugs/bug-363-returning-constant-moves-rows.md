# Bug 363: a shard key's constant returned in another place, and its rows were not found

Found by the tester of the core (a model).

## How it showed

A version added `ASIA` to a shard key's enum, wrote rows, and was rolled back. The next put `AFRICA` before `ASIA`, and read 0 for 500.

## Cause

The history kept only the newest list of constants, and the rollback's was shorter. A constant's place picks the shard.

## Fix

`TypeHistory` keeps every place that a constant has had, and a version that has it elsewhere is refused.

## Test

`ReturningShardKeysTest.aConstantOfAShardKeyReturnsOnlyInItsPlace`, seen to fail without the fix.

## Scripts

`returning-constant-moves-rows`.

## Cost

The history holds those places. A constant that was removed under 0.2.0 has none on record.
