# 2010: A lost move deleted the timers that had fired in the lost updates

Found by the tester of the operator's tools (a model). The fix of bug 1861 left it.

## How it showed

Ten orders set timers for another service of their group. The timers fired, the orders moved, and the group lost the firing and the
move. No order was charged, and no timer or message was left.

## Cause

The group kept the old copy's queues and failed messages, but deleted its timers.

## Fix

Before it deletes an evicted copy, the group keeps as failed each of its timers whose time has come, 500 in a block. It goes by the
time of day that a majority's clocks agree on. A timer for the shard itself is left out unless the service was ever resharded, as a
message is. A later timer has moved with the shard, or was cancelled.

## Test

Both cases of `SalvagedMailTest.aLostMoveKeepsTheTimersThatMayHaveFired` fail without the fix, and pass with it. The script is
`lost-move-deletes-timers`.

## Cost

The operator must judge each such timer. That includes those which fired in the shard's new group before the old one rejoined, and
those which were cancelled.

## With clocks that were set back

A timer that had fired then counted as a later one, and was deleted. Nothing records how far the lost history's time went, so all of the copy's timers are now kept.
Those whose time has not come say to drop them, and a retry of all passes them over. `SalvagedMailTest.alsoIfTheClocksHaveBeenSetBackSince` shows it.
