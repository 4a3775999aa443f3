# 2011: `group remove` deleted the kept messages of a group that was down

Found by the tester of the operator's tools (a model). The fix of bug 1860 left it.

## How it showed

A group lost a merge, and kept seven payments' messages as failed. Its shard was moved away, and it was stopped. `group remove`
succeeded with no word of the messages, which were then gone.

## Cause

The other groups took "it has no shard" for "it has nothing". Only the group itself knew of its kept messages.

## Fix

Each group notes which groups have lost updates (`PossibleKeepers`), before it gives the answer that lets such a group keep a message.
The group notes itself too, a new group copies the notes, and one that loses them takes them from the others as it rejoins.
A write-off of such a group is refused without `--drop-messages`.

## Test

All three cases of `SalvagedMailTest.aGroupThatMayKeepMessagesIsWrittenOffOnlyWithConsent` fail without the refusal, and pass with it.
The script is `down-group-is-removed-with-kept-messages`.

## Cost

A group that has ever lost updates needs the flag to be removed while it is down, even if it keeps nothing. Each group has a row for it,
and two messages of cluster version 5 have a new field.

## If every group has lost the note

The removal was then not refused. But such a group knows of its own loss, so the flag is now needed once any group has lost updates. To need it for every group that is down
would have broken the removals of clusters that never lost anything. `SalvagedMailTest.aGroupThatHasLostUpdatesCannotVouchThatAnotherKeepsNone` shows it.
