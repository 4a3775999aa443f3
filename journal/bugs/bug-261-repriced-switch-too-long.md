# Bug 261: a method with a huge `switch`, which 0.2.0 ran, could not be loaded

Found by the tester of the last fixes (a model).

## How it showed

A method had a `switch` of 7,100 cases, and 200 calls of `indexOf`. After the upgrade it was "too long to be metered", and no node became ready.

## Cause

The fix of bug 255 judged a method's length by its instructions, and a `switch` is one.

## Fix

`Repricing` adds the most bytes that the method can take to the most that it would add, and leaves the method alone if that is over the
JVM's limit.

## Test

`RepricingTest.soDoesOneThatFillsItWithFewInstructions`, seen to fail without the fix.

## Scripts

`repriced-switch-too-long` and `repriced-method-too-long` pass, also with `CONTROL=1`.

## Cost

Such a method pays as in 0.2.0.
