# 1442: A rejoin and a deployment waited for each other

Found by a tester of 0.4.0 (a model).

## How it showed

g0 had switched to a new jar, and was apart. g1 could not switch, since g0 had its rows. With `--erase` the old jar was refused
too.

## Cause

A deployment waits for lent rows, a group that was apart gave none back, and it stayed apart until another group ran its version.

## Fix

A group that is apart gives back what it has borrowed, once all others have heard of its loss. It tells them whatever it waits
for, and no longer only as its last step. It still lends nothing and takes nothing back.

## Test

`LostLoanTest.aBorrowerThatIsApartGivesBackTheRowThatItsDeploymentWaitsFor`, with and without an erasure, failed without the fix,
and passes with it. The script is `rejoin-and-deployment-wait-for-each-other`.

## Cost

None.
