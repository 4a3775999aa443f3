# 1417: An absent service's update was confirmed from another's receipt

Found by the tester of the clients (a model).

## How it showed

A call of `depot-3`, which did not exist, got the reply of `depot-1` under the same idempotency key.

## Cause

That of bug 1416: two names were equal once their numbers were stripped.

## Fix

That of bug 1416. A name stands for a former shard only of a service that has shards.

## Test

`NumberedServicesTest.anAbsentServiceIsNotAnsweredFromItsReceipts` failed without the fix, and passes with it. The script is
`numbered-service-confirms-anothers-update`.

## Cost

None.
