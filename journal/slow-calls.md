# Finding the slow call

In a trial of 0.5.0, no metric named a method, a failing read and an update had no trace, and one page's trace was a line of 459 KB.

## Counting

The node that takes a call counts it, where it already timed it. `MethodStats.note` took 52 to 64 ns of CPU, in three runs of 20 million calls each on one thread and on four, on a busy Intel Xeon machine.
That is 0.2% of the 33 µs that `bench stages` measured for a page of 0.4.0. It was not timed in a whole cluster, where runs differ by more. A rehearsal's reads go to tallies that nobody reads, so they warm the same code.

## Where a slow call's trace comes from

A traced read runs in the general engine, at several times the cost. These options were argued, and only the chosen ones built.

| Option | Why, or why not |
|---|---|
| Trace a sample of all reads | It seldom meets the slow one, and slows those that it meets |
| Run each slow read again at once | It adds load just when reads are slow, and could repeat one that harms its node |
| **Keep the read, and run it again when an admin looks** | Chosen. It costs nothing until then. The trace is of a later frame, and a quick one shows that the time was spent waiting |
| **Sum the tree of a read that went over its budget** | Chosen. The general engine refuses those, so the tree is there. It has steps, and no times |
| **Have the leader describe an update that took it 10 ms or a million steps** | Chosen, since no update can run again. It does so for at most four in a block |

Such a trace travels beside the `Response`, and reaches a client only if that asked for one.

## The console

A browser can reach only one node, so the nodes' reports ride in the [survey](console.md), and only while someone has that page open. `stillframe top` asks each node itself, and so works while links are down.

## What remains

- Watches, messages and timers are not counted by method.
- An update's trace ends at its block, so it does not tell replication from the wait for the timekeepers.
- A slow read is run again only if its argument is 2 KiB or less.
- The clients' exceptions do not carry a failure's trace.
