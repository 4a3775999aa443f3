# Bug 9: a handler's argument could change type while timers waited

Found by the tester of writing and changing an application (a model).

## How it showed

A timer was to pay 500. Two versions in a row did not send to its handler, the second with `long` for `int`, and it paid 0. A kept
`long` ran as a `double`.

## Cause

`Upgrade` skips a method that neither version names, and the check of stored messages asked only whether they decode.

## Fix

Queued messages, timers and failed messages are checked against their handler's past types, as [rows
are](bug-008-returning-table-zeroes.md): the argument, a callback's context and its outcome. A rollback is checked too. It still
passes over a timer that merely cannot run. A waiting message also refuses a version in which its shard key would pick another
shard, or its callback could not read its handler's result.

A service that 0.1.0 or 0.2.0 removed has no record, which is [bug 171](bug-171-old-timer-retyped.md).

## Test

`ReturningTypesTest.aHandlerKeepsTheTypesOfItsTimers` (three cases) and `andOfItsFailedMessages`. All were seen to fail without
the fix, and so was `UpgradeTest.waitingMessagesAreReadIfAHandlersResultChanges`.

## Scripts

`waiting-timer-zeroed` failed before the fix. After it it passes by the refusal, and with `CONTROL=1` the timer pays 500.

## Cost

A rollback that changes handlers now reads the timers.
