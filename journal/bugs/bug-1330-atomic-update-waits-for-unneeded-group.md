# 1330: An atomic update waited for a group that only its guess needed

Found by a tester of 0.4.0 (a model).

## How it showed

Payments that needed nothing of a group that was down failed at their deadlines.

## Cause

The first run took a row that it lacked for absent, and asked for the rows of the wrong branch. No second run came until all of
them were there.

## Fix

An update is stuck only if the first row that it lacked is. Otherwise it gives up the needs that are stuck, and runs again with
the rest.

## Test

`UncertainRunTest.aWrongGuessWaitsForNoGroupThatIsDown` was seen to fail without the fix, and to pass with it.

## Cost

Such an update still waits about 0.6 s, until the group counts as silent. One that does need that group borrows its other rows
once more before it lets go of them.
