# Bug 2016: the TypeScript client rounded a tiny decimal

Found by the tester of the core and clients (a model).

## How it showed

The `BigDecimal` 1.1E-323 arrived as the number 1e-323.

## Cause

`ALWAYS_FITS` took every number of two digits with an exponent from -324 to -322 for a double.

## Fix

It names only the eight doubles that Java prints with a digit more than JavaScript: 4.9E-324, 9.9E-324, and 4.9E-323 to 9.9E-323 in steps of 1E-323. No other of the least 99,999 doubles differs.

A `BigDecimal` with one of those eight texts, of either sign, still arrives as that double, since the JSON does not tell the two apart.

## Test

"a tiny decimal keeps its digits" in `json.test.ts`, seen to fail without the fix.

## Cost

None.
