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
three jars.

If 0.2.0 had deleted that one, any jar that had run was still taken, and the timer of `old-timer-outlives-its-jar` paid -6.08E250. The cluster
has the hashes of the jars that ran, in order, but not which of them had the service. Now it notes the services of each that it sees
(`PastServices`), and takes a jar only once every later one is known to lack the service. The refusal names the next jar to show. The same
holds for a sharded service's undeclared rows, whose shard keys have no record either. A flag by which the operator vouches for a jar was
not built, since a wrong guess would still run the timers.

## Test

`UnrecordedTypesTest.aRemovedServicesMessagesKeepOutANewJar`, seen to fail without the fix. So was
`theLastJarThatHadTheServiceSaysWhichTypeTheyHave`, with the recovery's writing edited out, and
`aJarThatHasRunIsTakenOnlyOnceEveryLaterOneIsKnownToLackTheService`.

## Scripts

`old-timer-retyped`, `old-timer-retyped-by-rollback` and `old-timer-outlives-its-jar` pass, also with `CONTROL=1`. The last wanted the right jar
taken at once, which nothing in the cluster can justify. It now deploys the jar that the refusal names, offers the wrong one again, and
also checks what the timer pays.

## Cost

A deployment may load two old jars first. If the service's last jar is gone, it takes two deployments to return in a new one,
and one more for each later jar that is gone too. One more row for each application that has such a service.
