# 2115: A kept message that was retried in another group was deleted with that group

Found by the tester of losses (a model). The fix of bug 2011 left it.

## How it showed

g0 kept ten timers after a lost move. They were retried, failed in g1, and were retried again. While they waited, their receiver moved
away. `group remove` took the stopped g1 with no flag, and the messages were gone.

## Cause

The second retry was sent from `@g1`, whose queue stays in g1, though no group knew g1 for a keeper.

## Fix

In a group that has never lost updates, such a retry is sent from its shard, as any other is, and moves with that.

## Test

`SalvagedMailTest.aKeptMessageThatFailsInAnotherGroupLeavesThatWithItsShard` fails without the fix, and passes with it. The script is
`retried-kept-message-dies-with-group`.

## Cost

In such a group, a kept callback is passed on to the shard that has its rows only on its first retry. After that it stays failed.
