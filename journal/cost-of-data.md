# What a voter pays for its data

## The problem

With the full data, the seven voters took 6.0 cores at the peak, and 3.5 with a tenth of it. The collector's threads were 2.0 of those, and 6.2 of 14.2 at 27,000 updates
a second. Writing, hashing, reading, saving and checking the tree were 21% of a profile.

The collector's log showed why. A voter had 4.5 GB live and under 1 GB that it could use for garbage, since ZGC leaves a twentieth of its target free. So the reproducer marked its young generation every
5 s, and all 21 million old objects every 35 to 40 s, for about 4 s each time.

## How it was measured

All runs were on an AMD EPYC virtual machine that others were using.

- *Replay* applied the recorded blocks of 12 groups, with 4 million products and 4,250 updates a second, in one JVM with a node's flags. It kept a follower's or a leader's window of
  states, and checked each root. Its cores were busy, so times moved by a tenth between runs. Each figure is one run.
- *Side by side* is one cluster whose nodes had different builds or flags, so that they met the same blocks at the same time.

## What was done

| Change | Gain by itself |
|---|---|
| A large heap's room for garbage is a third of what is live, not a sixteenth. Pages that the heap has are used at once | Not timed apart from the next two. A follower's young collections went from every 8 s to every 13 to 20 |
| A calm heap earns that room at 16 MiB a second, and an idle one loses what it gives back | With only 32 MiB for each collection, followers met a surge with 2.0 GB of their 3.4. The one run that compared the two rules is void, since its disk was full |
| Heights older than 2 s keep a state each 4.5 s, or each 512 KiB of changes | Replay, with a state each 3 s: young collections took 25 ms a second, against 31 and 32. With no window at all they took 16 |
| A page's place lies in its own object, so a leaf is two objects and not three | Replay: 1,666 MB live against 1,728. A whole collection took 0.74 to 1.16 s in 12 runs, against 0.96 to 1.27 in 4 |
| Short suffixes and values are written a word at a time | Not measurable in a replay. Copying suffixes was 0.6% of a profile |
| A node that never came from the disk is not searched for stored children | Profile: 0.2% |
| The index of receipts keeps a running count of its bytes | Profile: 0.3% |
| The background check reads neighbouring records together | Profile: at most 0.4% |
| A folder's files are asked for their sizes once, not twice or three times | Profile: at most 1% |

## Measured

**Side by side,** with the full data on 12 groups of 5, on 12 cores, with almost no pages. No page was wrong, and the host stole 1.6 core-seconds. It is one run. These are the collector's cores, and a
whole collection more or less moves them by 0.04.

| Updates a second | A follower before | Two followers after | The leader and the reproducer after |
|--:|--:|--:|--:|
| 6,000, for 80 s | 0.16 | 0.04, 0.12 | 0.20, 0.15 |
| 18,000, for 60 s | 0.43 | 0.23, 0.17 | 0.43, 0.38 |

The followers' applying took 0.07 to 0.08 cores and 0.19 to 0.20, both before and after. So **the changes to the tree's code gained nothing that could be measured.**

**The whole peak,** on 12 groups of 7 with two readers, TLS and 63,000 pages a second. These are single runs, half an hour apart. The second had 18 cores against 24, other changes of that half hour, and half of what is live as its
room, which it had not reached. It lacked the second change and the last four. The readers' code was nearly the same, so their figures show how far the machine differed. The kernel ended both generators for want of memory while they checked their pages, so **neither run's pages were checked.**

| Cores | Voters | Of which the collector | Readers | Voters at 27,000 updates a second | Of which the collector |
|---|--:|--:|--:|--:|--:|
| Before | 6.0 | 2.0 | 3.5 | 14.2 | 6.2 |
| After | 4.3 | 0.7 | 3.2 | 10.5 | 3.7 |

That is 151 and 118 µs a page. The first run's 20 s had a whole collection on six nodes, and its next 17 s, under a profiler, had 1.1 cores of collecting. At 27,000 updates a second both runs refused some as `overloaded`.

**A surge,** from 600 updates a second to 10,200 with the mix of `surge.toml`'s rush, on 12 groups of 3 at scale 0.3, on 6 cores. It looked for [the stall of new pages](bugs/bug-970-surge-collapses.md), and found none. The builds
differed only in the heap's rule, and ran in turn. A second run of the new rule was cut off by a time limit. No call failed, no page was wrong, and the host stole 0.8 to 1.6 core-seconds in each.

| The heap's rule | All nodes' cores | A login's median and p99, ms | Elections | Memory, GiB |
|---|--:|--:|--:|--:|
| Old | 3.9 | 41, 143 | 0 | 13.1 |
| New | 3.4 | 26, 165 | 5 | 13.6 |
| Old | 4.0 | 50, 205 | 1 | 13.6 |

The elections were not traced.

## Tried, and not kept

| Option | Result |
|---|---|
| A fixed tenuring threshold of 2, 1 or 0 | Side by side at scale 0.4, a follower's collector took 0.06, 0.06 and 0.08 cores at 6,000 updates a second, against 0.05 with ZGC's own choice. At 18,000 it took 0.17, 0.20 and 0.24, against 0.18. What is not marked again is promoted, and brings the next whole collection nearer |
| Half of what is live as the room (`eea900017`) | By arithmetic 0.15 cores less, for 7 GB more on seven voters. The machine that checks their pages has none to spare |
| Loading a node's page, children and preimage together, ahead of the search | Replay, switched each second: 4% of a leader's gets and puts, and nothing on a follower |
| Descending with 32 of a follower's writes at a time, before it applies them | Replay, switched each second: nothing with `RowBatch`, whose loads wait for ZGC's barriers. With those in loops of their own, 7 to 9% of applying, which is under 1% of the voters. It would be a second way down the tree, which must not miss a page |
| Huge pages for the whole heap | Replay: gets took 12 ms a second against 16, and applying and collecting took the same. Making 3.8 GB of them took 8 s |

The last three were throwaway code, and no commit has them.

## What stands in the way

- **A scattered write leaves about six objects and 30 references,** and each young collection that they survive visits them all. The 16 children of a copied node are 40% of that marking. Only a tree that is changed in place would avoid it.
- **SHA-256 itself is a fifth of applying,** and hashing is nearly half. The digests fix that.
- **A whole collection still marks 14 million objects, for 2.3 to 4 s,** and ZGC begins one when about 400 MB has been promoted. Its rule takes young collections to cost the same however seldom they run, and no flag changes that. Over half of what a follower promotes is the log and its history, which are kept in memory.
- **Packing each lowest inner node with its leaves into one array** was not built. A state at rest would have an eighth of the objects. But with some leaves loose it would have a third, and packing again would double what is promoted. By arithmetic that leaves 0.1 cores of gain on seven voters at the peak.
  Leaves would also become passing copies, while eviction, holds and cleaning all tell them apart by identity.
- **The room costs memory.** Side by side, followers had 8.0 and 8.3 GB resident against 7.8, and at 18,000 updates a second 9.1 and 9.5 against 8.5. The leader had 9.1, and then 10.7.
