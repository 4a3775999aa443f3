# Bug 77: a backlog of due timers refused other updates, and a deployment during it ended the leader

Found by an earlier tester (a model).

## How it showed

A million timers fell due at once. Updates that sent a message were `overloaded` meanwhile, and a deployment ran the leader
out of memory.

## Cause

Every due timer went into its queue at once, and filled it. `Channel.waiting` then decoded the whole queue into one list for
the deployment's check.

## Fix

`DueTimers` gives timers 2,048 places in a queue and a quarter of its bytes, and the rest stay timers. `Channel.waiting` and
`Timer.all` read a page at a time, and `Reread` works in slices.

## Test

`TimerBacklogTest.aBacklogRefusesNoUpdateAndHoldsUpNoOtherAddressee` and `ChannelTest.aLongQueueIsReadAPageAtATime`. Each was
seen to fail with its half of the fix undone.

## Scripts

`deploy-during-timers` and `timers-at-once` pass. They have no control.

## Cost

None.
