# Bug 31: A move to the largest group number ended a node

Found by an earlier tester (a model).

## How it showed

`POST /v1/admin/move` with `to=2147483647` ended the leader.

## Cause

The path took a number that the command's parser leaves out, and a leader parses its own commands where nothing catches
that.

## Fix

`AdminRoutes` takes only numbers that a group can have, there and in every other path.

## Test

`ExtremeNumbersTest`, on real nodes. It was seen to fail with the old bound.

## Scripts

`move-ends-node` passes: the move is refused. It has no control.

## Cost

None.
