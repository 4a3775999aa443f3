# The peers: making them a fair fight

## The problem

Stillframe aims at twice the best peer's pages for each core. That means something only if the peer is as good as we can
make it, so this entry records how `peers/` was tuned. [peers/README.md](../peers/README.md) says what each one promises.

**The runs before [the comparisons](#the-first-comparison) are for tuning only.** Each is one run of `peak.toml` for 8 to 10 s, with MongoDB 8.3.7 or Valkey
9.1.0, on 6 cores of a 32-core AMD EPYC virtual machine, and the generator on 2 more. Other work loaded the same cores
throughout (load averages of 10 to over 100). So p99s are unreliable, and CPU differences under about 20% are noise. CPU
is for one page, over the database and the page server. A star marks a run whose generator ran late.

## The page server

Three choices were made without building the alternative:

- **Three levels, shared between pages.** Following the services' chain would take seven round trips, but all of a seller's
  rows are known once the product is. Pages that arrive together share each level's fetch.
- **One collection** in MongoDB, sharded by ranges of `_id`, so a level is one `find` on one index.
- **Sharding in the client** for Valkey, over a small pipelined connection on the server's own event loop. A level is one
  `MGET` for each shard, where cluster mode would need one for each slot.

## MongoDB

The first version (`01a0dc9`) had a document for each of the services' rows and a `findAndModify` for each write. On one
replica set of three it saturated near 1,700 pages a second, at 3,500 µs.

**Lookups.** Timed alone, a `find` with `$in` cost the primary 49 to 59 µs a key in batches of 40, and 21 to 23 µs in batches of
400 (13 µs on a small hot set). The guess was that snapshots were the cost. They were not: read concern `local` gave 13.2 µs
against 13.5. A hint and the slot-based engine changed nothing. A clustered collection was far worse, since it scanned
35,632 documents to find 8. What helps is fewer documents, hence `--merged` (`8ecb28d`).

**Writes.** Merged, at 2,000 pages a second, a page cost 650 µs with updates turned off and 1,709 µs with them on, though
there is only one update for ten pages. So writes now go out as one `bulkWrite` at a steady pace (`3c9e7f7`).

| Writes (1x3, merged, scale 0.02, 2,000 pages a second) | µs a page | Updates' p99, ms |
|---|---|---|
| One `findAndModify` each | 1,709 | 43 |
| Every 2 ms | 1,768 | 63 |
| **Every 20 ms** | 1,385 | 55 |
| Every 50 ms | 1,240 | 116 |

20 ms keeps updates near the 50 ms that Stillframe is held to.

**Reads.** Keeping a snapshot and its rows for 500 ms is exact, and within the workload's staleness. It saves less than
expected, probably because pages with newer tokens still need a `find` of their own. Reading from secondaries costs
more, and helps only once the primary's cores run out. These runs also cut the threads that apply replication to two.

| 1x3, merged, scale 0.1, 3,000 pages a second | Primary: µs, p99 ms | Any replica: µs, p99 ms |
|---|---|---|
| Pace 5 ms, no reuse | 927, 28 | 1,045, 36 |
| **Pace 5 ms, reuse** | **847, 19** | 927, 23 |
| Pace 10 ms, no reuse | 1,015, 50 | 1,102, 676* |
| Pace 10 ms, reuse | 973, 59 | 981, 105 |

**Layout.** Sharding only costs on one machine: each level of each wave goes through `mongos` to every shard.

| Layout | Scale | Rate | µs a page | p99, ms |
|---|---|---|---|---|
| 1x3, merged | 0.1 | 3,000 | 847 | 19 |
| 1x3 | 0.02 | 1,500 | 2,410 | 202* |
| 3x3, merged | 0.02 | 1,000 | 5,066 | 408 |
| 12x7, merged, on 8 shared cores | 0.01 | 50 | most pages missed their 1 s deadline* | |

The 86 processes of 12x7 used 2 cores and 27 GB while idle. That layout needs more cores than these runs had, and its row
says nothing about MongoDB on 84 machines.

## Valkey

| Layout | Scale | Loops | Pace, ms | Reads | Rate | µs a page | p99, ms |
|---|---|---|---|---|---|---|---|
| 1x3 | 0.1 | 2 | 2 | replica | 10,000 | 218 | 12 |
| 1x3, merged | 0.1 | 2 | 2 | replica | 10,000 | 159 | 9 |
| 1x3, merged | 0.1 | 1 | 0 | replica | 12,000 | 118 | 52 |
| 1x3, merged | 0.1 | 1 | 2 | replica | 12,000 | 119 | 36 |
| 1x3, merged | 0.1 | 1 | 5 | replica | 12,000 | 116 | 248* |
| 3x3, merged | 0.1 | 2 | 2 | primary | 13,000 | 170 | 15 |
| 12x7 | 0.05 | 1 | 2 | replica | 8,000 | 298 | 89* |
| 12x7 | 0.05 | 1 | 2 | primary | 8,000 | 293 | 100* |
| 12x7 | 0.05 | 1 | 5 | replica | 8,000 | 329 | 62 |
| 12x7 | 0.05 | 1 | 5 | primary | 8,000 | 301 | 53 |

The pace hardly matters, since a busy loop batches by itself. Fewer, busier loops and fewer shards are cheaper. Above about
13,000 pages a second the generator's two shared cores gave out, so Valkey's highest rate was not found here.

## A mistake

Some early MongoDB runs had one page in 20,000 rejected for an unknown session. The server's answers had a token and no
`frame`, so the generator could not tell which token was newest, and a slow page could overwrite a login's. Answers now
carry both, and it has not recurred.

## The first comparison

On `95ddf28`, before [pools](pools.md), copies and foresight, by the method of [the manual of that time](earlier-figures.md#against-mongodb-and-valkey) but with shorter
first runs (35 s for 6x3, 80 s for 12x7, 8 to 12 s for the peers). Nodes still had `-XX:PerMethodTrapLimit=0` and
`-XX:PerBytecodeTrapLimit=0`. Stillframe tied with merged MongoDB.

| System | Rate | p99, ms | µs a page | Pages a second for each core | Higher rates, and their p99 |
|---|--:|--:|--:|--:|---|
| Stillframe 6x3 | 10,000 | 22 | 694 | 1,440 | 20,000: 52 ms, at 546 µs. 40,000: over 1% failed |
| Stillframe 2x3 | 10,000 | 69 | 389 | 2,570 | 20,000: over 1% failed |
| Stillframe 12x7, on 22.2 cores | 10,000 | 139 | 2,110 | 474 | 20,000: 508 ms. 30,000: 4,293 ms, with 1,075 failed |
| Stillframe 2x3, `replicated` | 500 | 322 | 3,085 | 324 | |
| MongoDB 1x3 | 5,000 | 25 | 1,743 | 574 | 8,000: 31 ms |
| MongoDB 1x3, merged | 20,000 | 29 | 660 | 1,515 | 30,000: 117 ms |
| Valkey 4x3 | 55,000 | 8 | 244 | 4,100 | 80,000: 94 ms |
| Valkey 4x3, merged | 70,000 | 5 | 173 | 5,770 | 100,000: void |
| Valkey 12x7 | 55,000 | 14 | 321 | 3,120 | |

## The second comparison

On `95693e1`. [The manual of that time](earlier-figures.md#against-mongodb-and-valkey) has the method. A, B and C are three machines of one kind, and
*turn* marks the runs on C in which four systems took turns. ∞ means that over 1% failed.

| System | Machine | Rate | p50, ms | p99, ms | Updates' p99, ms | µs a page | Cores | Failed |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Stillframe 4x3 | B | 20,000 | 10.7 | 22.7 | 36 | 404 | 8.5 | |
| | B | 24,000 | 14.0 | 31.1 | 46 | 391 | 9.9 | |
| | A | 30,000 | 16.1 | 63.2 | 60 | 325 | 10.3 | |
| | A | 40,000 | 860 | ∞ | ∞ | 354 | 12.8 | 60,794 |
| Stillframe 5x3 | B | 25,000 | 12.0 | 25.3 | 41 | 440 | 11.6 | |
| | B | 29,000 | 11.3 | 26.0 | 42 | 358 | 10.9 | |
| | turn | 29,000 | 14.8 | 148 | 80 | 420 | 12.8 | 118 |
| | turn | 29,000 | 14.1 | 35.8 | 51 | 401 | 12.2 | |
| | turn | 29,000 | 12.1 | 25.9 | 42 | 362 | 11.0 | |
| | turn | 32,000 | 14.3 | 32.3 | 48 | 362 | 12.2 | |
| Stillframe 6x3 | A | 30,000 | 11.6 | 27.9 | 41 | 414 | 13.1 | |
| | A | 40,000 | 19.5 | 88.6 | 69 | 387 | 16.3 | 8 |
| | A | 50,000 | 1,499 | ∞ | ∞ | 437 | 19.1 | 93,352 |
| Stillframe 8x3 | C | 30,000 | 12.9 | 27.6 | 43 | 587 | 18.5 | |
| | B† | 35,000 | 1,212 | ∞ | ∞ | 580 | 19.7 | 31,332 |
| | C | 36,000 | 13.0 | 26.4 | 43 | 482 | 18.3 | |
| Stillframe 12x3 | B† | 30,000 | 259 | ∞ | 1,630 | 693 | 21.3 | 8,665 |
| Stillframe 12x7 | C | 10,000 | 38.7 | 112 | 92 | 2,041 | 21.5 | |
| | C | 20,000 | 410 | ∞ | 1,278 | 1,537 | 23.5 | 57,705 |
| Stillframe 6x3, `replicated` | B | 1,000 | 155 | 247 | 27 | 4,373 | 4.6 | |
| MongoDB 1x3 | B | 6,000 | 15.0 | 27.9 | 54 | 1,522 | 9.6 | |
| | turn | 6,000 | 13.7 | 25.7 | 52 | 1,344 | 8.5 | |
| | turn | 6,000 | 12.2 | 22.8 | 51 | 1,181 | 7.5 | |
| | turn | 6,000 | 13.8 | 25.7 | 53 | 1,357 | 8.6 | |
| | turn | 7,000 | 14.7 | 27.8 | 150 | 1,328 | 9.8 | |
| | B | 7,500 | 17.0 | 31.9 | 58 | 1,462 | 11.5 | |
| | B | 9,000 | 18.4 | 33.8 | 60 | 1,373 | 13.0 | |
| MongoDB 1x3, merged | B | 18,000 | 14.1 | 26.6 | 82 | 647 | 12.2 | |
| | B | 21,000 | 13.0 | 28.2 | 87 | 565 | 12.5 | |
| | B | 24,000 | 14.6 | 28.5 | 95 | 562 | 14.2 | |
| | turn | 24,000 | 18.6 | 40.2 | 91 | 572 | 14.4 | |
| | turn | 24,000 | 17.0 | 38.1 | 90 | 551 | 13.9 | |
| | turn | 24,000 | 15.0 | 29.6 | 86 | 514 | 13.0 | |
| | turn | 27,000 | 21.1 | 54.5 | 111 | 562 | 15.9 | |
| MongoDB 12x7, merged | C | 500 | 15.7 | 52.0 | 87 | 29,678 | 15.6 | |
| Valkey 4x3 | A | 60,000 | 2.5 | 4.0 | 4 | 216 | 13.6 | |
| | A | 70,000 | 2.9 | 6.0 | 4 | 213 | 15.7 | |
| | A | 80,000 | 2.7 | 4.6 | 4 | 188 | 15.7 | |
| | B | 90,000 | 3.8 | 9.0 | 6 | 185 | 17.5 | |
| | turn | 90,000 | 3.6 | 6.8 | 5 | 187 | 17.7 | |
| | B | 100,000 | 4.6 | 26.8 | 12 | 174 | 18.3 | |
| | turn | 100,000 | 6.0 | 17.9 | 9 | 176 | 18.4 | |
| | turn | 100,000 | 4.2 | 8.4 | 6 | 174 | 18.3 | |
| | turn | 100,000 | 4.2 | 11.6 | 6 | 174 | 18.2 | |
| Valkey 4x3, merged | B | 80,000 | 8.5 | 28.0 | 19 | 155 | 13.0 | |
| | B | 95,000 | 4.7 | 48.4 | 26 | 142 | 14.1 | |
| Valkey 12x7 | C | 55,000 | 9.3 | 19.2 | 17 | 312 | 18.1 | |
| | C | 70,000 | 17.2 | 36.6 | 32 | 246 | 18.1 | |

† The host kept the machine's cores waiting for 14% of their time, and at 8x3 the generator ran late, so these two say
nothing of the layouts. 8x3 was run again on C, and 12x3 was not.

- **Fewer groups are cheaper, and reach their limit sooner.** 4x3 fails at 40,000 with 13 of 24 cores busy, and 6x3 at 50,000
  with 19. The limit is not the machine's cores. These runs were not profiled.
- **5x3 may have been still warming.** Its three runs in turn fell from 420 to 401 to 362 µs, after a first run of 55 s. Merged
  MongoDB's fell too, from 572 to 514, so the machine or the idle neighbours may be the cause.
- **12x7 gained little on one machine.** At 10,000 a page costs what it did. At 20,000 it now refuses over a quarter of the
  pages, where it served nearly all of them slowly, but that was with twice the heap, a longer first run and the optimising
  compiler on every node, so the code may not be the cause.
- **12x7 with heaps of 2 GiB gave no report.** The generator ended with no message while it checked a first run of 90 s. The
  likely cause is memory, which was not confirmed: with 1 GiB each, the 84 nodes already held 82 GiB of 126.
- `replicated` at 3,000 was cut short by the time allowed for it, so its limit was not found.

Two conclusions of the first comparison were wrong:

- **Valkey's limit was put below 80,000**, from one run on a disturbed machine. It serves 100,000 within 30 ms, and 40% more
  for each core than was published.
- **MongoDB at 12x7 was thought unable to run on one machine.** With 24 cores it serves 500 pages a second, and uses 16.

## The third comparison

On `381686e`, after changes to the collector's flags and to the handling of overload. The runs are in order, on one machine,
with one system running at a time. Each named row is a new start, and the rows under it used the same cluster. *Wait* is how long
the host kept the cores waiting from that start to its end, in core-seconds. No answer was wrong, and no run was void.

| System | Rate | p50, ms | p99, ms | Updates' p99, ms | µs a page | Cores | Failed | Wait |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Stillframe 5x3 | 29,000 | 13.4 | 28.9 | 45 | 415 | 12.6 | | 36 |
| | 32,000 | 15.0 | 36.9 | 56 | 375 | 12.6 | | |
| MongoDB 1x3, merged | 24,000 | 16.1 | 33.5 | 87 | 543 | 13.7 | | 10 |
| Stillframe 5x3 | 29,000 | 10.9 | 23.3 | 38 | 355 | 10.8 | | 1 |
| | 32,000 | 13.9 | 30.7 | 47 | 358 | 12.1 | | |
| MongoDB 1x3, merged | 24,000 | 18.9 | 95.7 | 97 | 567 | 14.3 | | 2 |
| Stillframe 5x3 | 29,000 | 12.4 | 25.3 | 42 | 392 | 12.0 | | 3 |
| | 32,000 | 12.6 | 26.9 | 44 | 339 | 11.4 | | |
| MongoDB 1x3, merged | 24,000 | 14.8 | 86.5 | 88 | 509 | 12.8 | | 5, with the next |
| Stillframe 6x3 | 30,000 | 12.4 | 25.0 | 41 | 440 | 13.9 | | |
| | 50,000 | 245 | ∞ | ∞ | 435 | 19.1 | 88,217 | |
| | 70,000 | 115 | ∞ | 1,729 | 386 | 19.6 | 229,543 | |

- **A page costs what it did:** a median of 392 µs at 29,000, against 401 in turn on `95693e1`. The ratio to merged MongoDB is
  still 1.4. The p99 was steadier, but these runs had no idle neighbours, so the code may not be the cause.
- **Overload is refused sooner.** At 50,000 about as many requests failed as on `95693e1`, but the p50 was 245 ms, not 1,499.
  Of the failures, 12,956 there and 2,243 at 70,000 were `no_connection`, and the rest `overloaded`. Why the higher rate
  did better was not examined. It ran later, on warmer nodes.
- **Merged MongoDB's p99 was worse than before**, twice near 90 ms. The cause was not found. Each of these runs was the first
  after its warm-up, which was half as long as Stillframe's, and the generator sent up to 0.5% of its requests late.

## The fourth comparison

On `d9ece19`, with [results reused](result-reuse.md). [The manual of that time](earlier-figures.md#against-mongodb-and-valkey) has its runs, but for 1x5 at 21,000, which failed each
time. We had never tried a single group, though that is MongoDB's best layout too. Fetching, and coming back to a page after each
round, are the likely reason that five groups cost 1.6 times as much.

`28482a1` then took turns with `3b77cdd`, which has neither the [limits on inlining](warm-up.md) nor huge pages. The host kept the
cores waiting for 52 to 577 core-seconds in each run, against 2 to 13 in Stillframe's runs above, and two runs were void, so **these say
nothing of either commit**. Each cell has three runs, and ∞ means that over 1% failed.

| Commit | Wait | New 5x3 at 29,000: p99, ms | 1x3 at 10,000 | 1x3 at 12,000 |
|---|---|---|---|---|
| `3b77cdd` | 491, 206, 52 | ∞, 283, 25 | ∞, 12, 30 | ∞, ∞, ∞ |
| `28482a1` | 295, 261, 577 | 262, 92, ∞ | ∞, ∞, ∞ | 11, ∞, 97 |

## Seven replicas of one group

One group of 3 cannot reach MongoDB's rate, and five groups pay for fetching. Seven replicas of one group avoid both, and pay for applying each update
seven times, which was 9% of their CPU. A first run, at `3c1e6b9`, served 21,000 at 250 µs with a p99 of 13 ms, which is 2.2 times merged MongoDB.

**It did not repeat.** In turn with MongoDB at `4674a5e`, a page cost 281 to 319 µs and the p99 missed 30 ms all three times, so
[the docs](earlier-figures.md#against-mongodb-and-valkey) give 1.8, at 18,000. A node's one thread is 60 to 76% busy at that rate on a quick host, and has nothing in hand for a slow one.
A pointer chase through 4 MB took about 180 ns a step before each of those runs, against 20 to 50 at the host's best. MongoDB lost about 5% to
that, and spreads its work over threads.

The code between the two commits is probably not the cause. Side by side on one group of 3 at 8,000, after 50 s of warm-up, a page cost 314 µs at
`3c1e6b9` and 304 at `4674a5e`. After only 35 s it cost 280 and 337, probably since the later one was still [moving to huge pages](fault-checks.md#closing-sooner).
Each is one run.

## The fifth comparison: with readers

On `4d97619f`. [The manual of that time](earlier-figures.md#against-mongodb-and-valkey) has the runs that took turns. It no longer has the fourth comparison's, which are in that page at
`5b61dd7`: for each core, 1x3 served 4,590 pages at 10,000 a second, 5x3 served 2,810 at 29,000, merged MongoDB 1,840 and Valkey 5,850.

The peers' page server gets as many loops as suit the rate, so we first tried the same choice for readers. Each row is one run of 6 s
at 3x3 and 21,000 pages a second, after a first run of 20 s.

| Readers | Lanes on each | µs a page | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| Two followers, the default | By the cores | 299 | 0.5 | 2.4 |
| Two followers | 2 | 232 | 15 | 1% refused |
| One with no vote | 24, the default | 237 | 0.5 | 2.4 |
| One with no vote | 3 | 190 | 12 | 118 |

So the comparison used one reader with 4 lanes, at 175, 182 and 183 µs against merged MongoDB's 602, 558 and 593.

- **Three times MongoDB is met narrowly, and not by the defaults.** The medians give 3.3 and the worst pair 3.05. Against MongoDB's
  median in the fourth comparison, 543 µs, it would be 2.98. The host's wait was 42 to 87 core-seconds in the peers' turns, and 7 to 18 in ours.
- **Idle lanes are dear.** The reader took 3.0 to 3.2 cores with 4 lanes, and 4.1 to 4.3 with 24, for the same pages. A lightly loaded lane probably
  sleeps and wakes for each page, with colder caches. No profile was taken. Filling few lanes before using more is the design to try.
- **Twice Valkey is far off.** At 60,000 it would take 116 µs. The reader alone takes 170, and the nine voters 26.
- **The generator gave out before we found a limit.** It ended with `Too many open files` at 100,000 in all three turns, and at 60,000 in both
  trials on a cold cluster. One of those, with 10 lanes, was overloaded, and the other served 62,855 pages with a p99 of 7 ms in its last second. Its pools
  of connections grow with demand, which is the likely cause.

## The sixth comparison, which is void

It was made at about `c9856a056`, with shared connections for both systems, on 24 cores of a Xeon whose load average was 35 to 140. Each system had 16 to 19 of those cores, and the generator the rest.
**The generator ran late in every run of Valkey, and in every run at 100,000,** so no ratio follows from it. Each figure is one run of 10 s, and a star marks a void one. No page was wrong.

| System | Rate | Connections | Pages served a second | µs a page | p99, ms |
|---|--:|---|--:|--:|--:|
| Stillframe 3x3, one reader | 60,000 | Shared | 63,382\*, 63,163 | 82\*, 85 | 901\*, 10.2 |
| | 60,000 | One call to each | 25,281\*, 63,164 | 121\*, 93 | Over 1% failed\*, 9.6 |
| | 100,000 | Shared | 104,326\*, 105,520\* | 82\*, 88\* | 1,049\*, 864\* |
| Valkey 4x3, with 9, 8 and 12 loops | 60,000 | Shared | 60,394\*, 59,388\*, 44,955\* | 170\*, 186\*, 171\* | Over 1% failed\* |
| With 12 loops | 60,000 | One call to each | 18,108\* | 208\* | Over 1% failed\* |
| With 9 and 8 loops | 100,000 | Shared | 80,446\*, 59,226\* | 147\*, 181\* | Over 1% failed\* |

At 100,000, Stillframe's CPU for a page was 0.49 and 0.56 of the peer's, against an aim of 0.45. Run it again on a quiet machine of 32 cores:

```sh
same="--rate 60000,100000,140000 --cores 0-23 --generator-cores 24-31 --seconds 10 --warmup 4 --connections shared,unshared"
peers/run stillframe --layout 3x3 --readers-apart --first-seconds 35 $same
peers/run valkey --layout 4x3 --loops 12 --first-seconds 15 $same
```

## The seventh comparison

Each figure is one run of 10 s with shared connections, on a quiet machine with 32 cores of AMD EPYC. A, B and C are three such machines. A star marks a void run, and no page was wrong.

| System | Machine | The generator's cores | Rate | µs a page | p99, ms |
|---|---|--:|--:|--:|--:|
| Stillframe 3x3 at `0079a6a7` | A | 8 | 60,000; 100,000; 140,000 | 77; 81; 67 | 10; 15; 20 |
| Valkey 4x3 | A | 8 | The same | 225; 172\*; 142\* | 4.9; 57\*; over 1% failed\* |
| Valkey 4x3 | B | 10 | 100,000, three times | 171, 169, 172\* | 11, 28, over 1% failed\* |
| Stillframe 3x3 at `501c272d` | C | 10 | 100,000, twice | 72, 69 | 13, 13 |

Eight cores were too few for the generator against Valkey, so it got ten. Valkey's cost was the same in all four runs at 100,000, and ours was 69 to 81 µs, so the ratio is 2.1 to 2.5. One call to a connection was not run.
