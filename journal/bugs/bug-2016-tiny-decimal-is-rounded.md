# Bug 2016: the TypeScript client rounded a tiny decimal

Found by the tester of the core and clients (a model).

## How it showed

The `BigDecimal` 1.1E-323 arrived as the number 1e-323.

## Cause

`ALWAYS_FITS` took every number of two digits with an exponent from -324 to -322 for a double.

## Fix

It names only the eight doubles that Java prints with a digit more than JavaScript: 4.9E-324, 9.9E-324, and 4.9E-323 to 9.9E-323 in steps of 1E-323. No other of the least 99,999 doubles differs.

A `BigDecimal` with one of those eight texts then still arrived as that double. So a node prints a `BigDecimal`'s negative exponent with a small `e`, which no double has. The verifier compares numbers by value, so saved proofs hold.

## Test

"a tiny decimal keeps its digits" in `json.test.ts`, seen to fail without the fix. `ExactTextsTest` has the small `e`.

## Cost

None.
