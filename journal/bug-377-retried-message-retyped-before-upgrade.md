# Bug 377: before `stillframe upgrade`, a queued message ran with another type

Found by the tester of the unscripted remainders (a model). Bug 335's fix had left it.

## How it showed

A failed message for `pay(Integer)`, which 0.2.0 had removed, was retried and waited in its queue. A jar with `pay(Double)` was taken, and paid -6.08E250.

## Cause

Under cluster version 2 no queued message needed a record of its type, lest a half-done deployment could not finish.

## Fix

A queue lies in its sender's group, so only an outcome can be for a method that the group has never had. All other queued messages now need a record.

## Test

`UnrecordedTypesTest.aQueuedMessageNeedsARecordBeforeTheUpgradeToo`, seen to fail without the fix.

## Scripts

`retried-message-retyped-before-upgrade`.

## Cost

A jar that was refused can make the right one wait for others to be shown (open bug 394). The project's script follows those refusals, which its finder's did not. Until `stillframe upgrade`, a failed callback that is retried while its method is absent is still not checked.
