# Bug 167: timers that 0.2.0 had stranded were overtaken after the upgrade

Found by the tester of the operator's tools (a model).

## How it showed

A merge under 0.2.0 stranded half of one key's 10,000 timers. After the upgrade all ran, but about 3,100 after a later one.

## Cause

`StrandedJob` sends on a page in each block, while `TimerJob` sent later timers straight to the same queue. Stranded queues were
also sought only once in a term.

## Fix

`TimerJob` holds a shard's timers while it has a stranded queue. Those are sought again whenever the group's shards change, so one
that a move brings is found.

## Test

`StrandedTimersTest` was seen to fail without the fix. No test has a stranded queue arrive by a move.

## Scripts

`stranded-timers-overtaken` passes, also with `CONTROL=1`.

## Cost

Such a shard's other timers wait for the blocks that it takes to send the queue on.
