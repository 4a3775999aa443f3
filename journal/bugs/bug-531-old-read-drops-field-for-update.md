# Bug 531: an old read dropped a new field on its way to an update

Found by the tester of [stored fields](../stored-fields.md), from the code, and shown on real processes.

## How it showed

One group had yet to switch to a jar that adds `User.credit`. An update fetched a user through a read in that group, which asked a group that had
switched. The update stored the user with a credit of 0 in the place of 500, and had the original deleted.

## Cause

An old update was refused an answer with a field that it lacks, but an old read was not, "since it stores nothing". Its caller may.

## Fix

A chain of reads knows whether it began at an update, also after a call has moved to another node. In such a chain, a read that is given a field that it
lacks is `unavailable`, as the update itself would be. Refusing every read would be simpler, but would fail clients' pages for as long as the groups differ.

## Test

`StoredFieldsTest.norOfWhatAnOldReadPassesOnThoughAClientMayHaveThat`, which failed before, with a bug planted in `FieldBugs`.

## Scripts

`old-read-drops-field-for-update`.

## Cost

One byte in each question between nodes. Answers are searched only where they cross between two releases.
