# Bug 254: `deploy` took a constructor that could not read a stored row

Found by the tester of the fixes to the sandbox (a model).

## How it showed

The new constructor refused `equals(from, to)`, a static method with `==`. The deployment was accepted, and a stored row became unreadable.

## Cause

The fix of bug 250 gave the new `==` only to the runs that asked for it. `Readability` did not, nor did the conversion of arguments.

## Fix

Every run has today's `==` and prices, unless it asks for those of 0.2.0 (`Balance.olderRules`). Only static initializers do, and before
cluster version 3 an update and the decoding of its argument, which a replica of 0.2.0 may have to reproduce.

## Test

`StoredDataTest.aConstructorIsTriedAsItWillRun`, seen to fail without the fix.

## Scripts

`deploy-check-sees-identity` passes by the refusal, also with `CONTROL=1`.

## Cost

None.
