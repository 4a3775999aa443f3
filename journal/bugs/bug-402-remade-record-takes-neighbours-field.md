# Bug 402: a record that a constructor remade took its neighbour's hidden field

Found by the tester of the second fixes to types (a model). The fix of bug 364 caused it.

## How it showed

A constructor turned euros into cents. The pen's new 100 looked like the desk's old 100, and got its discount.

## Cause

Records were paired by their looks across keys.

## Fix

Where some have been remade, only those that are in the same place are paired.

## Test

`UnchangedRecordsTest.oneThatAConstructorRemakesIsNotTakenForItsNeighbour`, seen to fail without the fix.

## Scripts

`remade-record-takes-neighbours-field`.

## Cost

None.
