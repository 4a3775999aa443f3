# Bug 61: a node with a new disk told a follower `not_found`

Found by an earlier tester (a model).

## How it showed

A reader that had just started on an empty disk called a deployed table `not_found`, which ends a follower.

## Cause

It judged by its own catalog, which it had yet to get.

## Fix

A node's own catalog is no longer asked. `Gathering` says `not_found` only if every group says so at the frame, and `Exports`
confirms that at a fresh one.

## Test

`FollowedPastTest.p9AReaderWithANewDiskDeniesNoTable` was seen to fail with a reader made to deny the table by itself, and
`p9ReplicasThatTrailDenyNoTableThatIsBack` without the confirmation.

## Scripts

`follow-new-disk` passes. It has no control.

## Cost

None.
