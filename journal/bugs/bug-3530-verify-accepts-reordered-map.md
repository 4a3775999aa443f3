# 3530: `verify` accepted a map in another order, and a decimal with another scale

Found by a tester of the clients (a model).

## How it showed

In `verify-accepts-reordered-ranking`, the bids `{"zoe":100,"adam":100}` were swapped and `19.90` became `19.9000`. Both answers verified, and the clients hand on that order and that scale.

## Cause

The verifier compared JSON without its type, so it allowed a map what it allows a record, and a decimal what it allows a double.

## Fix

`JsonMeaning` follows the result's type through the JSON. A map's order and a decimal's scale count, at any depth. A record's order and the spelling of other numbers still do not.

A proof of 0.4.0 or earlier runs twice. The run by its own rules is compared exactly. The run by later rules, which only looks for doubts, is compared as before, since those order a `HashMap` differently.

## Test

`OddValuesTest.soAreAMapsOrderAndADecimalsScaleButNotARecordsOrder`.

## Cost

An answer no longer verifies once a tool has sorted its maps or trimmed its decimals, and the error says so. Both clients' `json` and `stillframe call` give the answer as it arrived.
