# 1361: A group of one that started alone with a fast clock deleted rows and ran timers early

- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** One of three groups of one replica came back first, with its clock two hours ahead. It deleted 500 rows that had an hour to live.
- **Cause.** A sole voter that heard nobody for 150 ms was its own majority, and vouched for its own clock.
- **Fix.** Until a majority of its whole panel agrees, its timers and expiry go only up to a time that has surely come: the last block's, or the latest that a majority has shown, plus what its monotonic clock has counted since. Its blocks meanwhile keep that time in the skew's row, so that a second start does not trust the first one's guess.
- **Test.** `WallClockTest.groupsOfOneThatStartAloneWithFastClocksFireNoTimerEarly` was seen to fail without the fix, and to pass with it.
- **Cost.** Such a group's timers and expiry are late by its downtime until others answer, and `status` says so. The skew's row has eight more bytes meanwhile.
- **What remains.** `cx.now()` follows the lone node's clock until it hears a majority. The node cannot tell a fast clock from a long outage, and P8 has it serve. To go on from the last block's time would be wrong after every ordinary restart: logins that had ended would be valid, and rows written then would expire early.

## The time that it told meanwhile

Rows that such a group took could still expire early, since `cx.now()` followed its one clock. A right answer outranks P8, so `cx.now()` is now refused as `unavailable` in any block
whose time no majority has confirmed, and a handler that asks for it waits. `WallClockTest` has the cases. A cluster of one node confirms itself.
