# Bug 227: ordinary handlers used up the reserve that a full group needs to reach a delete

Found by the tester of the earlier fixes (a model). The fix of bug 195 caused it.

## How it showed

A full group had 15 MB queued for a group that was down. One sender's messages put rows 10% past the limit. Another's 50 deletes
then waited for good behind one put of 20 KB.

## Cause

Handlers may borrow the reserve for rows as far as the group's own queues take room. A message that stands before a delete had
the same ceiling.

## Fix

Other handlers may borrow only 7%, so 3% are left for that message.

## Test

`LentReserveTest`, which was seen to fail without the fix.

## Scripts

`lent-reserve-blocks-delete` passes, also with `CONTROL=1`.

## Cost

The handler of one of a full group's own messages waits for room if it adds over 7% of the limit at once, in the place of 10%.
