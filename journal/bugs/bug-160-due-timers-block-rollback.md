# Bug 160: timers that fell due blocked a rollback

Found by the tester of the operator's tools (a model).

## How it showed

12,000 timers each set their successor. A rollback that removed their handler was refused again and again.

## Cause

A due timer counted as an ordinary queued message. The fence also refused the timer that its handler set, so the queue could not
drain.

## Fix

A rollback treats a timer alike wherever it is: waiting, in a queue, or being set behind the fence (`Readability.tryKept`).

## Test

`RepeatingTimersTest`, seen to fail without the fix. Every timer must end as exactly one failed message.

## Scripts

`due-timers-block-rollback` passes, also with `CONTROL=1`.

## Cost

None.
