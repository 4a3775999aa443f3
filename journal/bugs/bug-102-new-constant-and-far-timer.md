# Bug 102: a new enum constant was refused, and a far timer blocked a rollback

Found by an earlier tester (a model).

## How it showed

A constant was added to an enum in a result that another service reads, as the manual allows, and `deploy` refused. One timer, 30
days off, blocked a rollback and was listed nowhere.

## Cause

`Upgrade` demanded that each version could read every value of the other's types, used or not, and that every stored message had
its handler.

## Fix

The stored data decides, behind the deployment's [fence](bug-011-rollout-row.md). While the groups switch, a value that the
receiver's version lacks waits or is `unavailable`. A rollback passes over timers that cannot run, which are kept as failed
messages when due, and `timers list` shows them. Both begin at `stillframe upgrade`. Timers that were falling due still blocked
it, which is [bug 160](bug-160-due-timers-block-rollback.md).

## Test

`EvolvingTypesTest.aMessageWithANewConstantWaitsForItsReceiversDeployment` and
`noTimerBlocksARollbackOrItsQueueAndOneThatCannotRunIsKept`. Each was seen to fail with its rule edited back.

## Scripts

`enum-constant` and `timer-blocks-rollback` pass.

## Cost

A timer that a rollback leaves needs `messages retry` once its version is back.
