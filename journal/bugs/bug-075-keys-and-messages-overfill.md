# Bug 75: idempotency keys and messages came on top of the limit on data

Found by the testers of consensus and disks, and of stress and limits (a model).

## How it showed

Keyed updates took a full group from 230 to 349 MiB on heaps of 512. Messages for a group that was down took their sender far
past its limit. Each ended two replicas of three.

## Cause

`Room.checkMemory` counted neither a reply of up to 4,096 bytes nor any message as growth.

## Fix

It counts rows, messages and the reply that will be kept. Rows stop at the limit. Receipts and messages go away by
themselves, so updates that add no rows have a reserve: 5% of the limit for clients, 10% for handlers, and 15% for those that
delete. Rows that lie past the limit take nothing from it.

So that one group's outage cannot fill another, clients may not add to long queues once all queues take a quarter of the
limit, or 32 MiB if that is more.

## Test

`ReserveTest`: `keysStopAtTheReserve`, `messagesForAGroupThatIsDownCountAsData` and `longQueuesTogetherLeaveRoomForRows`. All
were seen to fail without the fix.

## Scripts

`keys-overfill-full-group` and `queues-overfill-sender` pass, also with `CONTROL=1`. The state stopped at 243 MiB, and the
queues at 34 MB.

## Cost

A full group refuses updates that only replace rows once their keys have used the reserve, until those expire. Handlers that
send more than they take wait at the reserve too, even in a ring, until an operator makes room.
