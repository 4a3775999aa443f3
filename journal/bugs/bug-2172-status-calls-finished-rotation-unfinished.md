# 2172: On shared nodes, a finished rotation was called unfinished for good

Found by the tester of the fixes to keys and proofs (a model).

## How it showed

After any `rotate`, `status` said to run it again, and `upgrade --check` failed with the same line.

## Cause

`UnfinishedRotations` asked every ready member for its step. A replica that a shared node holds reports none, which counted as 0.

## Fix

It asks only the nodes, as `KeyCheck` does.

## Test

`UnfinishedRotationsTest.aReplicaOfASharedNodeReportsNoStepAndIsNotBehind` failed without the fix, and passes with it. The script is
`status-calls-finished-rotation-unfinished`.

## Cost

None.
