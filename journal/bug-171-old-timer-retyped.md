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

A jar that had run could still have another type than the one that set the timer, which `old-timer-retyped-by-rollback` showed on real
processes. A deployment now first makes the missing record from the last jar that had the service (`TypeRecovery`). A group keeps
three jars. If 0.2.0 has deleted that one, nothing is left that tells the type, and any jar that has run is taken: to refuse them all
would leave only `drop`.

`old-timer-outlives-its-jar` shows that on real processes: the timer pays -6.08E250. It stays open. The cluster that 0.2.0 leaves has the
timer's bytes and the hashes of the jars that ran, but not which of them had the service, so the right jar and a wrong one look alike.

## Test

`UnrecordedTypesTest.aRemovedServicesMessagesKeepOutANewJar`, seen to fail without the fix. So was
`theLastJarThatHadTheServiceSaysWhichTypeTheyHave`, with the recovery's writing edited out.

## Scripts

`old-timer-retyped` and `old-timer-retyped-by-rollback` pass, also with `CONTROL=1`.

## Cost

A deployment may load two old jars first. If the service's last jar is gone, it takes two deployments to return in a new one.
