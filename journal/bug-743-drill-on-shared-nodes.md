# Bug 743: the whole drill fails on shared nodes

It is fixed, except in the first seconds of a cold start on few cores.

## How it showed

`drill --nodes 6 --rate 100` ran on four cores. 2,309 calls that P8 owed failed, and 84 in the rolling restart. No answer was wrong. About 2,200 of them were
in the first 40 s of the load, and the rest came while some node was starting or stopping.

## Causes

- Seven JVMs' optimising compilers starved the nodes. In the first 30 s, 636 owed calls failed with those compilers at a low priority, and 34 without them.
  With fewer than two cores for each node, the drill now starts its nodes without them.
- Starved nodes kept electing: 311 terms began. [The timeouts now adapt](failover.md).
- The checker took over ten minutes for that record, since each failure went through every call.

## What is left

A whole drill on the same cores then began 91 terms. Every owed call was answered from the first fault on, in the rolling restart too. 159 failed in the first 7 s of the load,
most of them while one group's lead went from one cold node to the next. That cause has since been removed. Cold nodes still miss deadlines for two or three seconds.
