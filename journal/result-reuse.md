# Reusing results

The reuse of results has been removed: [the engine](engine.md) runs every page from [the store](store.md).

## The problem

Running calls was 40% of a page's CPU on 5 groups of 3, at about 1.5 µs for each of 87 calls. Four of a listing's ten calls
depend only on the seller, and every search scans ten shards, yet their tables hardly ever change. The row cache spared those
calls a round trip, but not their running, and scans not even that.

## Options

| Option | Verdict |
|---|---|
| Share equal calls within one frame | Not built. It needs no invalidation, but a frame lasts 20 ms, and we estimated a gain of 4% |
| Keep result objects, with an index from each key to the results that read it | Not built. Every result kept would cost a cache miss for each row below it, and the collector would walk millions of objects |
| Keep results as bytes, valid while no **table** below them changes (**kept**) | A block names its few tables, so a check is a few loads from one hot array |

Validity by table is coarse. One new price ends the reuse of every quote, so `quote`, `listing` and `featured` always run. In
return nothing is indexed, and a stale entry needs no removal. Nobody declares what may be reused: a method whose results keep
proving worthless is tried half as often each time, down to one call in a thousand.

## Measured

`peers/run`, scale 0.1, on an otherwise idle 32-core machine, in turns. Each cell has three runs.

| 5 groups of 3 | Rate | CPU a page, µs | p99, ms |
|---|--:|---|---|
| `f0c78e4` | 29,000 | 381, 382, 382 | 27, 28, 26 |
| `d9ece19`, which also caches a node's own rows | 29,000 | 356, 356, 388 | 22, 23, 26 |
| `f0c78e4` | 33,000 | 375, 353, 452 | 41, 38, and over 1% failed |
| `d9ece19` | 33,000 | 334, 329, 358 | 30, 29, 39 |

About 33 of a page's 87 calls no longer run, and it reads 51 rows where it read 85. That bought 7% of the CPU, and 4 ms of p99.
It was not measured on 84 machines or at scale 1, where there are ten times as many sellers and fewer results will be found.

The two changes matter most in a single group, where a page then runs from start to end without a wait: 218 µs on
[one group of 3](../docs/peers.md).

## Wrong guesses

- **Removing 38% of the calls would remove 13% of the CPU.** A reused result still costs two cache misses and a decoding, and the
  calls that are left are the ones whose rows are cold.
- **Encoding a value runs no service code.** A view of a sorted set does, and its caller paid for that, so a read at its limit
  on steps was refused only when the cache was in use (`dc8d5d0`). The same commit bounds what decoding may run.
- **A node's own rows need no more care than its neighbours'.** A diverged replica that rebuilt at the height that it had already
  reached saw no gap in its changes, and went on serving damaged rows from the cache (`4567f96`).
- **The simulator's load would exercise it.** 300 seeds reused 97 calls. With clients that repeat themselves, 3,000 seeds
  reused 219,118, and caught each of eleven planted bugs.
