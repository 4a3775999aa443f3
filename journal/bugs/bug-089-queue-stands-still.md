# Bug 89: A queue stood still for ever behind one message

The handler with many calls was found by the tester of writing and changing an application (a model).

## How it showed

A handler that made 3,000 calls one after another neither ran nor failed, and the message behind it waited too.

## Cause

Each such call takes a block, so the handler ran out of its 5 s. That is a passing failure, and each retry began from
nothing.

## Fix

`Rounds` counts a try's rounds of calls, and notes whether any took over a tenth of the time. A handler that runs out of
time three times running, over 1,000 rounds at least and with none held up, fails as `over_budget`, with advice to use
`askEach`. An outage or a slow group holds a round up, and so fails no message.

Bug 175 has replaced this verdict with a count of one try's rounds.

## Test

`LongHandlersTest`. `oneThatCanNeverFinishFailsAndLetsTheNextRun` was seen to fail without the fix. The other case keeps a
long handler waiting through an outage.

## Scripts

`handler-never-ends` passes: the callback hears of the failure, and the next message runs. Its control passes.

## Cost

Such a handler still holds its queue for 15 s or more. One that would fit on an idle cluster can fail if every block is slow
for many tries on end.

## A service that returned without its handler

Found by the tester of stress and limits (a model). A service came back after a rollback with its handler renamed. Its old
timer then waited for ever, and so did those behind it. The check for removed handlers compared only with the running version,
which lacked the service.

Now a returning service makes the deployment read all messages and timers, and one whose handler is missing refuses a new jar
(`Readability.tryCall`). After a rollback such a timer fails and is kept, and so holds up no other.
`ReturningServiceTest.itKeepsTheHandlersOfItsTimers` was seen to fail with that rule edited out.
`service-returns-without-handler` passes by the refusal, and with `CONTROL=1` both timers run. It costs nothing else.
