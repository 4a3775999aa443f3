# 1335: A borrower could take a new group for a removed one

Found by a reader of the code (a model).

## How it showed

It was only suspected. A leader whose roster is older than its state would have deleted a committed change to a row of a group
that it did not know yet.

## Cause

`Debts.send` and `DeployJob.rehomed` asked only whether the roster has the group. Four other places also required that its number
had been given out.

## Fix

All six ask `Topology.hasRemoved`.

## Test

It has none, and was not reproduced.

## Cost

None.
