# Bug 129: more copies and work that nothing counted

Found by the testers of reads and readers, and of consensus and disks, from reading the code (a model).

## How it showed

No script showed it. In the simulator, 30 updates that waited for a group that was down held 60 MB of questions on a heap of
128 MiB, and a recursive read encoded a large argument for each of its calls at no cost.

## Cause

Each of these places copied or encoded a value outside any run.

## Fix

| Place | Now |
|---|---|
| `Moves.move` and `adopt`, a call into another release, a read's own argument | What is encoded or decoded is held in the chain's memory |
| `Paths.closesCycle` | Each 64 bytes that it encodes cost a step |
| `UpdateRun.scan` | [Decoding is counted](bug-035-decoded-values-fill-heap.md) |
| `Trial` | Its questions and the ranges that it has read take room in the leader's backlog. `RecentWrites` keeps keys without their values |
| `CallJob.replay` | A long reply [waits for room](bug-076-large-values-uncounted.md), and fills its cut |

## Test

`UncountedWorkTest` for `Paths` and `Trial`, and `DecodedValuesTest` for an update's scan. All were seen to fail without the
fix. Moved and translated calls and repeated replies have no test of their own that fails without it.

## Scripts

There are none.

## Cost

Recursive calls whose arguments come to over a gigabyte in all are `over_budget`.
