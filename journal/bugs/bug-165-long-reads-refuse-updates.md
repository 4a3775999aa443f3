# Bug 165: long reads on the only reader made updates miss their deadline

Found by the tester of the core (a model).

## How it showed

The only reader got 20 reports a second, each 0.3 s long. An update with two rounds of wide reads went from 0.1 s to 5 s, and
mostly failed. With the reader killed it took 0.1 s again.

## Cause

An update's reads that prove long start again on the slow lane, at the back of one queue, behind up to 32 clients' reads.

## Fix

Each node has a second slow lane, for the reads of updates and handlers alone.

Some updates were then still `overloaded`, as the finder had also seen. A fetch of long scans is sent again while it is slow, and
the repeats filled their replica's queue, which then turned the fetch away. A replica now drops a repeat of a heavy fetch that it
has.

## Test

`SlowLaneTest.anUpdatesReadsWaitForNoReport` and `RepeatedFetchesTest`. Each was seen to fail without its part of the fix.

## Scripts

`long-reads-refuse-updates` passed three runs of three, and with `CONTROL=1`. With the second lane alone it failed two of two, on
a busier machine.

## Cost

One more thread on each node, which is usually idle. Long reads may now take two cores.
