# Bug 661: large updates of many groups exhaust a shared node's small heap

Found by the tester of shared nodes (a model). It is fixed.

## How it showed

Twelve groups shared nodes with heaps of 512 MiB, a third of what the manual asks for. Updates that keep about 55 MiB were sent to all groups at once, and the
leading node ended with an `OutOfMemoryError`. Eight groups in 1,100 MiB, with 320 MB of rows, survived like loads.

## Cause

One run may allocate up to a quarter of the whole heap, and each replica has its own thread for runs.

## Options

| Option | Why, or why not |
|---|---|
| A limit that follows the replica's budget | An update's outcome would depend on how many groups its node holds |
| Only a few updates run at once | One group's long update would hold up its neighbours' small ones |
| **A run that passes 2 MiB waits for one of a few places** | It changes no outcome. `Meter` holds back the rest of the balance, so small runs make no new test. Large runs of different groups wait for each other |

`large-updates-share-a-heap` ended the leading node before the fix, and passes with it.
