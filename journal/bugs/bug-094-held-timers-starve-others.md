# Bug 94: timers that waited for a resharding stopped their shard's later ones

Found by the tester of suspected losses (a model).

## How it showed

A shard had 500 due timers for a service that was stuck at the end of a resharding. Its own later timer had not run 18 s after its time.

## Cause

`TimerJob` took a shard's first 500 due timers, and only then skipped those that were held.

## Fix

`DueTimers` notes where each held addressee's timers begin, and reads on past them.

## Test

`HeldTimersTest` was seen to fail when the walk stops at a held timer, which `ScriptedBugsTest` plants.

## Scripts

`held-timers-starve-others` passes, also with `CONTROL=1`.

## Cost

None.
