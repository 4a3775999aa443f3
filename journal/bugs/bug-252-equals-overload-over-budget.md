# Bug 252: an overload of `equals` with a shortcut became `over_budget`

Found by the tester of the fixes to the sandbox (a model).

## How it showed

`return this == other || id == other.id` paid for all that the records held. Comparing 400 orders in pairs, or two records that held each
other, had worked on 0.2.0.

## Cause

The fix of bug 250 made every such `==` compare values.

## Fix

It pays only as far as the first difference ([bug 260](bug-260-equals-shortcut-shows-identity.md)).

## Test

`OverloadOfEqualsTest`, whose cases with a town that leads to itself were seen to fail without the fix.

## Scripts

`equals-overload-over-budget` and bug 250's two pass, also with `CONTROL=1`.

## Cost

See bug 260.
