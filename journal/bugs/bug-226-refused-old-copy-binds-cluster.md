# Bug 226: a command that was refused as out of date had been agreed all the same

Found by the tester of the operator's tools (a model).

## How it showed

`group remove g1`, from a copy of the folder from before a `replace`, failed as out of date. But the group had retired and its removal was
agreed, so every other change was refused.

## Cause

A replacement raises a generation and no epoch. The commands compared only epochs before they proposed their change. Nodes compare
generations, but saw the file only afterwards.

## Fix

`Epochs.requireCurrent` first shows the file to the nodes that already run under its epoch, and stops if one refuses it.

## Test

`OtherCopiesTest.aCopyFromBeforeAReplacementHasNoChangeAgreed`, seen to fail without the fix.

## Scripts

Such a copy now brings itself up to date first: `OtherCopiesTest.aCopyFromBeforeAReplacementLearnsOfItBeforeItChangesAnything`.

## Cost

One more request to each node before a change.
