# Bug 118: A leader's death failed an innocent message

Suspected from reading the code (by a model).

## How it showed

It was not shown for a message on real processes. Its twin for a client's update was, by `leader-dies-over-budget`: a call
that had run for 150 ms when its node died was `over_budget` for a minute. For a message that is a lasting failure.

## Cause

`Quarantine` took one node's death for proof against the call that it was running.

## Fix

After one death the call waits 2 s and runs again. Only a call under which a second node dies within the minute is refused,
so that one call cannot end every leader. A message waits instead, as below.

## Test

`SuspectedUpdatesTest.soDoesAMessage`, which was seen to fail with one death taken as proof.

## Scripts

It has none. `leader-dies-over-budget` passes.

## Cost

A call that really ends nodes now ends two before it is refused.

## Two deaths

`two-deaths-fail-message` kills two leaders in turn while each runs the same long handler, and its callback hears `over_budget`. With
`CONTROL=1` it kills one, and the message runs.

The survivors see the same as when a handler has ended both nodes, so neither may fail a message. From cluster version 3 it waits for the minute,
with a warning in `status`, and then runs again. Those who saw both deaths remind their group twice a second, so a node that restarts and leads
holds it back too. For ten minutes after that, one more death is enough for another minute.

`SuspectedUpdatesTest.aMessageUnderWhichTwoHaveDiedWaitsForAMinuteWhoeverLeadsAndThenRuns` was seen to fail without this. The script passes, also with
`CONTROL=1`. The cost: that queue stands still for a minute, and a handler that really ends nodes ends one each minute until an operator skips it.
