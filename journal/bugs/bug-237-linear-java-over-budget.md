# Bug 237: everyday Java that does little work was `over_budget`

Found by the tester of the clients (a model).

## How it showed

Three methods were always refused: one dropped the last comma of 1,000 lines with `setLength`, one found 5,000 line ends with
`indexOf` from a place, and one sorted 2,000 records that share a list.

## Cause

Those calls paid for the whole text, or for all that the items reach, however little of it they touched.

## Fix

`setLength`, `delete`, `deleteCharAt`, `indexOf` and `lastIndexOf` from a place, `Arrays.copyOfRange` and `Arrays.stream` of a range
pay for their part (`Parts`). Sorts and queues pay for a record's own strings and numbers, but not for the containers in it, which
only metered code can compare. `Repricing` adds the new prices after metering, behind a test of the run's rules. So a run under the
earlier rules counts exactly what it did ([bug 169](bug-169-escaped-paren-splits-versions.md)).

Reads and updates have the new prices, and so do the constructors that the platform runs for them. Static initializers keep the
earlier ones, [so that a jar's constants never change](../old-state.md#logs-of-commands).

The test also showed that `copyOfRange` from a negative index allocated gigabytes unpaid before it threw. The new price covers that.

## Test

`RepricingTest`, whose twelve cases of little work were seen to fail without the fix. The earlier prices in it were taken without
the fix.

## Scripts

`linear-java-over-budget` passes, also with `CONTROL=1`.

## Cost

A search from a place runs twice, once to learn its price. Each repriced call adds a few instructions to its method. A verifier of
0.2.0 refuses the proof of a read that only the new prices afford.
