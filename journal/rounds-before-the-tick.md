# Rounds before the tick, and none for messages

## The problem

With no fault, the [register](register.md) made pages with a new token slower than in 0.3.0, and added batches. In 48 simulated groups, their p99 was 41 ms
in place of 4.7. A trace of two leaders' rounds showed why (bug 811). In a crowd, an arriving update gives its leader no turn. So its round began
at the tick, by when a hub had often stored that tick, and the block was stamped one above it. Such a block needs a store and an echo of its own, and no other group's word covers it until the next tick.

## What was tried

These are simulated, on one seed, with `SteadyLoad`: 48 groups of 7, 8 readers, and 200 updates and 20 reads a second for each group. Times are the p50 and p99 in ms.

| | Batches/s a group | Update | Update with reads | Page with a new token |
|---|--:|--:|--:|--:|
| 0.3.0 | 1,547 | 19.9, 29.8 | 35.0, 47.3 | 3.5, 4.7 |
| The register, before | 2,020 | 19.8, 30.2 | 43.3, 75.9 | 5.2, 41.3 |
| Work whose round finds the tick stored takes the next tick | 1,501 | 38.2, 50.0 | 57.5, 69.9 | 3.0, 6.5 |
| **And a leader that expects work wakes in time for its round** | 1,646 | 19.8, 29.9 | 40.1, 49.7 | 3.8, 5.2 |

The first change trades a tick of an update's time for a tick of the pages of all the block's updates. It is worth that only while misses are rare, which the second makes them.

An update with reads is still 5 ms slower at the median. Under the hold it could read at a block that was cut before it arrived. Now only words from after its arrival show that a frame is fresh.
Outside a crowd, other groups cut their blocks only once they hear of an update. A page with its token waits for those, as the update itself did in 0.3.0.

## Vouchers

A message's handler must be stamped above all that was acknowledged before its cause was sent. The sender's round has already found that bound, so
a delivery carries the sender's era and its highest result. A receiver in the same era stamps above that, and any other makes a round.
In `RidesTest`, 1,000 messages had cost about 1,400 further batches. They now cost under 100, as before the register.

## Reads that wait

On a reader of an overloaded cluster, going through up to 1,024 waiting reads in every turn took 44% of the thread that also applies the feed. Each
read beyond the first 16 now puts off the next review by 12 µs. That gain has not been measured by itself.
