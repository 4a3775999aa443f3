# Bug 158: a follower missed a constructor that changes a `byte[]` in place

Found by the tester of the clients (a model).

## How it showed

A new version's constructor masked part of a stored array. Reads gave the masked bytes, and the follower kept the old ones with no
sign.

## Cause

`Records.altersArguments` looks for assignments to parameters. A store into an array passed for a mere check.

## Fix

An own constructor that can reach a `byte[]`, at any depth, counts as altering. That is the only kind of value which can change in
place.

## Test

`FollowedPastTest.p9AConstructorThatCanReachBytesEndsACopy` was seen to fail without the fix.

## Scripts

`follow-misses-array-constructor` passes, also with `CONTROL=1`.

## Cost

Followers of such a table begin again at each deployment.
