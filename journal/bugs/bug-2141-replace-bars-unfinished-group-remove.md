# 2141: A `replace` kept an interrupted `group remove` from finishing

Found by the tester of the operator's tools (a model).

## How it showed

On shared nodes, `group remove` was killed before it had told the nodes, and a node was then replaced. From then on the removal called its
own folder out of date, and every other change was refused.

## Cause

`replace` tells the nodes its roster under the epoch that they still run. There the leaving replica follows its node to the new key. In the
file it was gone, and kept the old key.

## Fix

The file gives that replica the new key too.

## Test

`LeavingReplicaTest` failed without the fix, and passes with it. The script is `replace-bars-unfinished-group-remove`.

## Cost

None.
