# Bug 377: before `stillframe upgrade`, a queued message ran with another type

Found by the tester of the unscripted remainders (a model). Bug 335's fix had left it.

## How it showed

A failed message for `pay(Integer)`, which 0.2.0 had removed, was retried and waited in its queue. A jar with `pay(Double)` was taken, and paid -6.08E250.

## Cause

Under cluster version 2 no queued message needed a record of its type, lest a half-done deployment could not finish.

## Fix

Every queued message needs a record of its type. The exception for cluster version 2 is gone [with that version](../old-state.md). So are its two
remainders: a retried callback that was not checked, and bug 394, in which a refused jar pushed out one that the right jar's check needed.
A group now always keeps two spare jars, and deletes one that it has refused.

## Test

`UnrecordedTypesTest.aQueuedMessageNeedsARecordToo`.

## Scripts

`retried-message-retyped` and `refusal-keeps-right-jar-out`, on data of 0.2.0.
