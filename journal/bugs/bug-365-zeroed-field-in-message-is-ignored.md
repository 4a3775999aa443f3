# Bug 365: during a rollback, a message that had zeroed a hidden field left the old value

Found by the tester of the core (a model).

## How it showed

The newer version spent a credit of 500, and sent the record to a mirror. The old version put it, and the mirror kept the 500.

## Cause

A field that is 0 is not stored. So the message looked like one that the old version had made, whose record takes over the fields of its place.

## Fix

During a rollback, a message is marked if the old version has made every record of its argument. If a record of any other would take over a hidden value,
the update is refused, and the message is kept for `messages retry`. Bugs [378](bug-378-message-in-rollback-drops-removed-field.md) and [379](bug-379-zeroed-field-outlives-second-rollback.md) mended the first form of this.

## Test

`UnchangedRecordsTest.aMessageThatMayHaveZeroedOneIsKeptForTheNewerVersion`, seen to fail without the fix. `HiddenFieldsTest.butNotWithThoseOfARowThatWasNotRead` holds the marked case.

## Scripts

`zeroed-field-in-message-is-ignored`. Its finder's version wanted the messages to run during the rollback. The project's also takes a refusal, and then
retries them under the newer version.

## Cost

One more value in a message's last byte, from cluster version 3. More messages fail during a rollback: those that the old version sent before the newer
one first ran, those that mix stored and new records, and callbacks' contexts, if they are put over a hidden value.
