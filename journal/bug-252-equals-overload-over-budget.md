# Bug 252: an overload of `equals` with a shortcut became `over_budget`

Found by the tester of the fixes to the sandbox (a model).

## How it showed

`return this == other || id == other.id` paid for all that the records held. Comparing 400 orders in pairs, or two records that held each
other, had worked on 0.2.0.

## Cause

The fix of bug 250 made every such `==` compare values.

## Fix

One that returns true at once for the same object, and leaves others to the rest of the method, compares identities again.

## Test

`OverloadOfEqualsTest`, whose cases with a town that leads to itself were seen to fail without the fix.

## Scripts

`equals-overload-over-budget` and bug 250's two pass, also with `CONTROL=1`.

## Cost

Identity shows there if the rest of the method denies that two equal values are equal.
