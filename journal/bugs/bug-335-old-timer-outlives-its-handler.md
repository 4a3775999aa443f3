# Bug 335: a timer of 0.2.0 ran with another type, if its service's last jar lacked the handler

Found by the tester of the fixes to shard keys (a model).

## How it showed

Under 0.2.0, a service set a timer for `pay(Integer)`, was rolled back, and returned without `pay`. After the upgrade, a jar with
`pay(Double)` was taken, and the timer paid -6.08E250.

## Cause

The fix of [bug 171](bug-171-old-timer-retyped.md) looked only for the last jar that had the service. A method of which that had no record passed with any type.

## Fix

A message for a method with no record keeps out every jar but the last that had the method. `PastServices` notes methods too, and each
rollback looks at the kept jars that ran since. The refusal names the next jar to show.

Before `stillframe upgrade`, outcomes in a queue are not judged so: see [bug 377](bug-377-retried-message-retyped-before-upgrade.md).
A cluster that has no list of past jars, as 0.1.0 leaves it, is not covered either. That was not reproduced.

## Test

`UnrecordedTypesTest.aHandlerWithNoRecordReturnsOnlyInTheLastJarThatHadIt`, seen to fail without the fix.

## Scripts

`old-timer-outlives-its-handler`.

## Cost

A rollback may load the kept jars that ran since, and notes their methods' names in one row.
