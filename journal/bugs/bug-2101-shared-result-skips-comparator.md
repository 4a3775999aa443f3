# 2101: `Arrays.compare` skipped its comparator for a shared result

Found by the tester of the core and the clients (a model), beside the fix of bug 1782.

## How it showed

A read made one call twice, and compared the two results with a comparator that threw. On one state it gave two answers.

## Cause

`Objects.compare`, `Arrays.compare` and `Arrays.mismatch` skip the comparator for one and the same object, and a reader may give two
equal calls one result.

## Fix

Service code gets versions that skip it only for two nulls. Older proofs keep the JDK's rule.

## Test

`SharedOrdersTest.theComparatorRunsForOneObject` failed in all seven cases without the fix, and passes with it. The script is
`shared-result-skips-comparator`.

## Cost

The comparator now runs, and counts in the steps, where an object is compared with itself.
