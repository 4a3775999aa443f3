# 1416: A service named ledger-2027 denied its confirmed updates

Found by the tester of the clients (a model).

## How it showed

Settling said that 6 of 10 confirmed deposits had not run.

## Cause

`RecallJob` stripped a number from the service's name as from its shards', so the two no longer matched.

## Fix

The service is resolved once, by the catalog and the removed services, and each shelf of receipts is matched against that.

## Test

`NumberedServicesTest.everyShardOfItIsAskedForAReceipt` failed without the fix, and passes with it. The script is
`numbered-service-denies-confirmed-update`.

## Cost

None.
