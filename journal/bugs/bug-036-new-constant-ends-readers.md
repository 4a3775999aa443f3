# Bug 36: Deploying a new enum constant ended the readers

Found by the tester of reads and readers (a model).

## How it showed

Soon after a deployment, readers stopped with `Status has no "S1"`.

## Cause

A plan for prefetching follows a row's fields with the code of the release that learnt it, which may be older than the row.
Nothing caught its failure to decode.

## Fix

`FieldPath.follow` gives no value for bytes that it cannot read, so the guess is only a miss. `Guesser.warm`,
`Guesser.sendAhead` and `Tally` all read rows through it.

## Test

`HalfDeployedTest.aRowThatTheOlderCodeCannotFollowIsOnlyNotReadied`. Without the fix a node was seen to end with that
exception.

## Scripts

`new-enum-constant-ends-readers` passes, and so does its control.

## Cost

None.
