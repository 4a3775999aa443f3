# Bug 171: a timer that 0.2.0 had left ran with a garbage argument

Found by the tester of the fixes to deployments (a model).

## How it showed

Under 0.2.0, a service with a timer for `pay(Integer)` was rolled back. After the upgrade it returned with `pay(Double)`, and the
timer paid -6.08E250.

## Cause

Nothing records that service's types, and a plain number's bytes do not tell.

## Fix

While any message waits for a service that an earlier release removed, only a jar that has run may bring it back. `drop` is the
other way out.

## Test

`UnrecordedTypesTest.aRemovedServicesMessagesKeepOutANewJar`, seen to fail without the fix.

## Scripts

`old-timer-retyped` passes, also with `CONTROL=1`.

## Cost

Such a service takes two deployments to return in a new jar.
