# 3535: A paused node called an old answer fresh

Found by a tester who checked a record of calls against the promises (a model).

## How it showed

In `paused-node-calls-old-answers-fresh`, a reader was paused for 2.4 s. Its next event lacked an update from before the pause, and by its `sent_ms` and `fresh_ms` was good for 1.6 s more (P13).

## Cause

Clients add those two numbers. `fresh_ms` came from one reading of the clock, and `sent_ms` from a later one, so the time between them counted as freshness.

## Fix

`WatchStream` takes both from one reading, and the server reads no clock for them. A pause after it makes the event late, which clients notice.

No other reply has such a pair. A read's answer reports no age, and its frame is judged against the read's arrival.

## Test

`WatchClientTest.aPauseAfterAnEventWasMadeDoesNotProlongItsFreshness`.

## Cost

None.
