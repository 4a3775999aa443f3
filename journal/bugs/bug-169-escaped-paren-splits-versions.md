# Bug 169: a regular expression made replicas of 0.2.0 and 0.3.0 differ

Found by the tester of the fixes to deployments (a model).

## How it showed

During an upgrade, an update matched `:\)+` against 5,000 characters. A leader of 0.3.0 committed it, and a replica of 0.2.0
rebuilt.

## Cause

The fix of [bug 104](bug-104-ordinary-java-refused.md) let two kinds of code run that 0.2.0 stops, under any cluster version: such
an expression, and an `equals` that uses `==` on itself.

## Fix

Both changes are undone. The manual lists both among the costly forms, with what to write instead.

## Test

`EverydayCallsTest.whatAnEarlierReleaseStopsIsStoppedHereToo`, seen to fail without the fix.

## Scripts

`escaped-paren-splits-versions` passes, also with `CONTROL=1`.

## Cost

Both are `over_budget`, as in 0.2.0.
