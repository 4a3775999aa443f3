# Watches

## The problem

A page that stays up to date had to be polled: 3,985 reads a second for 1,000 idle tabs. A watch must instead cost about what changes, and keep every
promise of a read at each event.

## The rule

A stream chooses and judges each frame as one read of all its groups would, with the token of its last event. It carries an answer over to that frame only if

1. compiled code recorded the read's marks,
2. the store's windows cover the frame in all of its groups, and
3. no block since the run matched a mark or changed one of those groups' deployment row, and none of their feeds stopped.

Otherwise the read runs again at exactly that frame. The writer stamps a block, then queues it for each lane that has watches, and then moves the window. So a block shows either
in the stamps when a run is indexed, or in the queue afterwards. The lane owns all of this, and nothing is stored: after a crash, the client's token is all that is needed.

A watch's frame may be only three quarters of the staleness limit old, and each event says in `fresh_ms` how much of the limit is left. A fixed time of silence would have
made the true bound the limit plus that silence.

## Options

Only the chosen ones were built. The others' figures are arithmetic, for 20,000 product pages of about 58 marks each, and 15,000 stamped changes a second.

| Question | Option | Why, or why not |
|---|---|---|
| How to notice a change | Check every watch's stamps at each frame | 1.2 million random loads a frame. With 2^20 shared stamps, each page would also seem to change about once a second |
| | **Match changed rows against an index of marks** | The work goes with the changes. A mark now keeps 24 bits of its hash beside its group and table, so false matches are rare |
| Where to run | On the stream's lane alone | Connections gather on one lane, so one core would serve a hot row's watchers |
| | **Any lane, 16 at a time** | A client's read waits behind at most 16 runs from each lane |
| What to keep | Each result | It would about double a page's memory |
| | **Its SHA-256**, and the result only while streams share it | A second watcher costs one more run |
| Who shares | Any callers, if the run never asked who they are | It needs a second check of who may call the method. Kept results already share the work |
| | **Equal requests of one caller** | Nothing can pass between users |

## Measurements

`stillframe bench watches --watches 10000 --rate 1000 --updates 600 --scale 0.02 --seconds 10 --warmup 48`, with nine voters, the reader and all clients on four cores
of a shared machine whose load was about 20. Each column is one run. Every pushed answer was checked against the model, and so was every answer that an event carried over.

| | 2 watches a connection | 16 a connection |
|---|--:|--:|
| Watches that stayed fresh throughout | 10,000 | 10,000 |
| From acknowledgement to watcher, p50 / p99, ms | 1.4 / 7.0 | 1.4 / 7.8 |
| One row under all 10,000, three times, ms | 502, 413, 413 | 316, 269, 333 |
| Other pages' p99 in the worst second of that, ms | 73 | 47 |
| Cores to watch / to poll each second | 0.25 / 0.23 | Not resolved |
| Wrong, of those checked | 0 of 539,794 | 0 of 567,056 |

**Watching did not cost a fifth of polling.** With two watches a connection it cost 1.1 times as much. A poll of an unchanged page took only 23 µs.
Only 345 answers a second changed, against 5,000 heartbeats, so the likely cost is each heartbeat's write on its own connection. No profile has confirmed that. With 16 a connection the reader used less while watching than
in the part before, and polling overloaded it, so the difference says nothing. A second such run, with a shorter warm-up, did the same. It gave a p99 of 10.3 ms, and 432 to 520 ms for the hot row.

The first form of the benchmark measured watching right after a 30 s warm-up. With 5,000 watches on two lanes it gave 4.5 times polling and a p99 of 122 ms, and 3,287 streams were refused or ended. In the
next run the compilers took up to 0.67 cores at that stage. The warm-up now both watches and polls. That run gave a p99 of 14.9 ms, and 426 to 626 ms for the hot row.

## Checks

Two seeds in five have watchers. Seeds 1 to 100 pass. Each planted bug was seen caught:

| Planted bug | Caught by |
|---|---|
| A changed row is missed | Seed 3 |
| A change that came during the run is missed | Seed 8 |
| A change within a range is missed | Seed 90 |
| A frame is said to stay fresh for too long | Seed 8 |
| A deployment, a gap in the feed or a loan is missed, or the time stands still | `WatchTest` |

## What failed

Watches first had a rule of their own for lent rows. A bug planted in it survived, because a loan's marks are a table like any other, which compiled code already records. The rule is gone.
