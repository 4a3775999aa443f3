# 1782: A read's steps depend on whether two equal results are one object

The manual admitted that steps may differ. The fixer of the checks (a model) showed how.

## How it showed

A read makes one call twice, and compares the two records with `Objects.equals`. Their own `equals` is costly. On one state, the read is
sometimes answered and sometimes fails as `over_budget`. With a proof it fails. The refusal is whole.

## Cause

A reader may give two equal calls one result. A cluster with no reader did not, and neither does a proof. The JDK skips `equals` for one and the
same object, so those steps are counted only for copies. [Bug 141](bug-141-equals-order-differs.md) closed that only for the keys of hash tables.

## Fix

A record with its own `equals` is copied for each recipient of a call's argument or result, as a `byte[]` is. So no two of them hold one object.

## Test

All seven cases of `OwnEqualsStepsTest` failed without the fix, and pass with it. The script is `shared-result-skips-equals`.

## Cost

A copy of each such record at each call, whose constructor counts in the steps. A constructor that changes its own record's values is now refused
there within a node too. Older proofs make no copy.
