# Bug 338: a handler kept its time through a long stall, so its timers fired at once

Found by the tester of the fixes to shard keys (a model).

## How it showed

A handler passed `cx.now()` to one group, and then called another, whose link stalled for 40 s. It committed with a time that was 31 s old.

## Cause

The fix of bug 212 gave a kept time up only if a try ended in its first round. This one always reached its second.

## Fix

A try that was told the last one's time must get further than that one, or the time is given up.

## Test

`StalledHandlerTimeTest`, whose three seeds were seen to fail without the fix. `TimedHandlersTest` shows that a handler which gets on still ends.

## Scripts

`handler-keeps-time-through-outage`.

## Cost

A handler that a stall holds up for a whole try begins anew with a later time.
