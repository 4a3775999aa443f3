# Bug 49: a dropped service's messages and timers ran when it returned

Found by the tester of stress and limits (a model), and the tester of moves, resharding and growth (a model).

## How it showed

A service was dropped and returned empty, and its old timer then took 100 from nothing. Queued messages also outlived a drop if
their sender lay in a new group, or their receiver's group had been removed.

## Cause

`DropJob` deleted only rows. Queued messages were failed only by the receiver's group, on the word of a sender's group that knew
the service as dropped. A new group knew no removed services.

## Fix

`DroppedMail` cancels the timers to and from the service, removes its failed messages, and waits until the queues to it are empty.
It fails those for a removed group itself, and tells their callbacks. A deployment refuses the service's return while any such
message is left, so an interrupted drop cannot leak one.

A new group now copies the list of removed services (`Equipment`), and a group where a removed service lies can no longer be
removed.

## Test

`DroppedServiceTest`: `itsTimersAndFailedMessagesGoWithIt`, `itCannotReturnBeforeTheyHaveGone`,
`soDoMessagesForAGroupThatHasBeenRemoved` and `aNewGroupKnowsTheRemovedServicesAndThePastReleases`. All were seen to fail without
the fix.

## Scripts

`timer-outlives-drop`, `drop-misses-new-group` and `drop-after-group-remove` failed before the fix. After it all pass, also with
`CONTROL=1`. The last passed by dropping the message, and now by the refusal of `group remove`.

## Cost

Dropping a service reads every timer, 1,000 in a block, and needs its receivers' groups to be up.
