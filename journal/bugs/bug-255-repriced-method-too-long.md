# Bug 255: a very long method that 0.2.0 ran could no longer be loaded

Found by the tester of the last fixes to memory and clients (a model).

## How it showed

One method called `indexOf(c, from)` 1,500 times. After the upgrade it was "too long to be metered", and no node became ready.

## Cause

The fix of bug 237 adds code to each such call, which took the method past the JVM's 64 KiB.

## Fix

A method that the added code might take past the limit keeps the earlier prices ([bug 261](bug-261-repriced-switch-too-long.md)).

## Test

`RepricingTest.aMethodThatFillsMostOfTheJvmsLimitStillLoads`, seen to fail without the fix.

## Scripts

`repriced-method-too-long` passes, also with `CONTROL=1`.

## Cost

Such a method pays as in 0.2.0.
