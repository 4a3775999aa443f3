# 2000: A call that was dated far ahead was said not to have run

Left by the fixes of bug 56, and noted by their author (a model).

## How it showed

By the code, an update whose date was 200 s ahead ran, and was settled as `{"ran": false}` once its receipt had expired.

## Cause

Settling took a call's date for the earliest time at which it could have run, and nothing made that so.

## Fix

A try that is dated over 2 s ahead is refused as `conflict`, with the right date. The clients go on under a new name. The old one is
taken once its date comes, so they do not take a bar on the new one for the end of such a call.

A call that is too old to be settled is now refused as one with no date is, so that no client retries it. Bug 1885 had left that.

## Test

`SettlementTest.norIsOneThatIsDatedAhead` and `ResendingGatewayTest.butThatSettlesNothingIfItsFirstNameMayYetBeTaken` failed without the
fix, and pass with it. `gateway.test.ts` has the second too, which failed with the fix taken out. `SettlementTest.aCallWhoseReceiptMayBeGoneIsNotDenied` now expects the new code.

## Cost

A client whose clock is over two minutes fast takes a second try for its first update.
