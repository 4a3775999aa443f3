# Bug 743: the whole drill fails on shared nodes

It is open. On four cores, nodes that are still compiling fail calls that P8 owes.

## How it showed

`drill --nodes 6 --rate 100` ran on four cores. 2,309 calls that P8 owed failed, and 84 in the rolling restart. No answer was wrong. About 2,200 of them were
in the first 40 s of the load, and the rest came while some node was starting or stopping.

## Causes

- Seven JVMs' optimising compilers starved the nodes. In the first 30 s, 636 owed calls failed with those compilers at a low priority, and 34 without them.
  That cause remains. Starting the drill's nodes without them was tried and undone, since it eased the test and left users' nodes as they were.
- Starved nodes kept electing: 311 terms began. [The timeouts now adapt](../failover.md).
- The checker took over ten minutes for that record, since each failure went through every call.

## What is left

Without the optimising compilers (`-XX:TieredStopAtLevel=1`), a whole drill on the same cores then began 91 terms. Every owed call was answered from the first fault on, in the rolling restart too. 159 failed in the first 7 s of the load,
most of them while one group's lead went from one cold node to the next. That cause has since been removed. In a short drill after that, 22 failed in the first 3 s,
most of them `replicated` reads.

One whole drill with the optimising compilers, at a low priority on a machine with five times as much work as cores, failed 3,856. It has not run on a quiet machine.
