# Bug 930: a reused result had its record's fields crossed again

A comparison of reads with and without [reuse](../result-reuse.md), over 35 kinds of value, showed it. No release had it.

## How it showed

A callee returned a record whose constructor was `this.from = to; this.to = from;`. One node then answered the same read with both 2 and 1,
though no row had changed.

## Cause

A reused result is decoded, which runs its records' constructors again. So no result is kept whose constructors may alter their arguments.
But `Records.hasOwnConstructor` took any constructor for the compiler's own if it only loaded arguments and stored fields, whichever went where.

## Fix

A constructor that stores an argument in another field now counts as the record's own. The checks of stored values, of shard keys and of followed tables
ask the same question, and now treat it as they do any other constructor that alters its arguments.

## Tests

`ReuserTest.aRecordWhoseConstructorCrossesItsArgumentsIsNotBuiltTwice` and the script `p6-determinism/reused-record-is-built-twice` failed before the fix.
