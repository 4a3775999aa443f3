# Bug 313: answers with NaN broke the node's own OpenAPI schema

Found by the tester of the clients (a model).

## How it showed

A validator refused real answers that held `"NaN"` or an infinity.

## Cause

The schema of a float allowed only numbers.

## Fix

It allows those three names too.

## Test

`CodecsTest.theSchemaOfAFloatAllowsTheNamesThatItIsPrintedAs`, seen to fail without the fix.

## Scripts

`schema-lacks-nan` fails without the fix. It passes with it, and with `CONTROL=1`.

## Cost

A generated client sees a union where it saw a number.
