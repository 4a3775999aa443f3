# Overload: refusing in time

## Fallbacks that fed themselves

On 120 groups, 0.2.0 collapsed and stayed down. A reader that was 0.8 s behind fetched every row, which starved its feed. Voters
then ran its pages and followed every group, which slowed the seals. To refuse both outright cures it, but loses every page
with the readers, and a reader that is short of memory must fetch. So `FetchBudget` rations reads at their first fetch.

These are single runs of `simulate overload --groups 12 --replicas 5 --cause lost_readers` with two readers, at 16,000 reads a
second. They give the second that begins 1 s after the readers die, when the voters' code for reads is cold.

| A voter's budget | Reads good | Updates good |
|---|--:|--:|
| 20% of a thread | 5.6% | 2.7% |
| 10%, and a deposit that only a prompt read gets back, 8 at once | 99.7% | 100% |
| The same, 33 at once | 97.8% | 100% |

We had expected a share of time to be enough. But a read's cost comes late, and falls mostly on the replicas that serve it, which
are all doing the same. The deposit makes their slowness count, and the smaller budget served more.

The drill then showed cold voters refusing at 100 calls a second in all: a few reads that loaded classes had spent the budget. So
what is **kept** has 4 deposits, and a trickle that ignores cost and takes the place of the larger burst.

That still refused light reads of healthy groups, in 22 seeds of 21,600. Reads of a group that was down lost their deposits and
drank the trickle, so on a voter they now have a trickle of their own. And a burst of cheap reads found too few deposits. So while
reads end promptly a tenth is asked in advance, and a few reads that find no room try once more after 15 ms. Counting a group as
down at its first late answer let 268 reads through to slow groups, where 200 are allowed, so it must be unheard for 200 ms.

About one seed in 8,000 was still refused. A large burst needs several rounds of deposits, so while reads end promptly one may wait up to four
times, and a voter lets 150 wait at once. The same number on a trailing reader made too many of its refusals late. A group stayed down
until it next answered, even if nobody asked it, so that now lapses after 500 ms, and counts only for reads that enter that group. And proofs
too young to have asked again kept their room, so a group's silence is now remembered from one proof to the next.

A budget for each voter, times 840, is still large, and each voter that runs a page opens a link to every group in it. So a stuck
reader offers its reads to the same three voters, and the feed tries at most 50 strangers a second.

That held only while those three answered. With 12 groups of 7 on separate machines, one reader of six heard everything 3 s late, and
for one second no page anywhere was good. We suspected the feed's relay, but the victim was not the relay, and in `FaultyReaderTest` a
relay that lags, freezes or is cut off costs the others no page. What the simulator did show is that a deaf reader takes each voter for silent and
moves on: in 5 s it had 23 of 24 running pages. It now gets four voters at once and one more every 2 s, so six at most in that test.
Those machines have not been tried again.

## A short queue, once it has overflowed

A lane allowed 200 ms of queue for the first 2 s of a surge, so all that it let in was late. But a pause looks the same at first, and
needs the 200 ms. An overflow tells them apart.

| Option | Why not |
|---|---|
| Always 20 ms | Every pause of 30 ms at the peak would refuse reads |
| Short for as long as reads are refused | 256 connections that never pause queue for longer than that, and would be refused for ever |
| Drop the oldest read, and not the newest | Its refusal comes after 40 ms or more, not at once |
| 20 ms for 2 s, then 100 ms on probation (**kept**) | |

In `simulate overload --groups 48 --replicas 3 --cause surge`, at twice what two readers can serve, the median of the served was 21 to
22 ms in each second, the first included. The p99 was 232, 23 and 98 ms.

The pace of a lane's first 256 reads is ignored for short queues, since it made cold nodes in the drill refuse at a trivial load.

We tried sending a method whose last eight calls were long straight to the slow lane, to save the first million steps of each read
that would be refused. It refused that method's short calls too, and was removed.

## One record of peers

Feeds, fetches and relayed reads each kept their own suspicions and back-offs. `Peers` now holds them. Each user keeps only its order of
candidates and its kind of evidence, since those differ: a rival that stays ahead, a round trip, a sign of life.

A reader that had been silent was given reads again at any sign of life, and to decline a probe was one. But a reader that has just started
is slow even to decline, and the voters' reads kept it so. Now only one that is ready passes the probe. In
`simulate overload --groups 12 --replicas 5 --readers 2 --cause lost_readers`, 67, 42 and 59% of reads were good in the three seconds from the
restart, which broke P11. Now 82, 96 and 100% are. That is one seed.

## What did not pay

The replica's thread used to sleep 0.5 to 4 ms between turns while its node was fetching. [Its own entry](pacing.md) found no difference
without that, and it delayed the feed and consensus just when they were short. It is gone.

The rehearsal is still unproven. Two readers, a voter and the generator shared four busy cores at 5,000 pages a second, and one reader
was restarted: 19,508 pages were lost with it and 13,942 without, once each. But the other reader was itself cold and overloaded, so
that was not the case that it is for.

## Before readers: offers to other nodes

At twice the highest rate, the excess should be refused at once. On one machine, 6 groups of 3 that were offered 50,000 pages
a second served 43,600, but with a p50 of 1.5 s, and 54,950 requests never got a connection. On 840 machines a sixth of all
reads were passed from node to node, and a page cost more CPU as the load rose.

A saturated node offered every new read to another. When all were saturated, each came back, having cost two nodes and two
queues. Then it waited in a third, of 160 ms, which is sized by the reads let in lately and so overshoots when the load doubles.

### Options

`runaway.toml` fitted into 41 s, on one group of 3 at a base of 10,000, scale 0.05, on 8 cores. Its second phase offers
20,000. Other work shared the machine's disk, and some of those cores.

| Design | Reads passed on | p50 of the served, in the overload's second 5 s | Served then, a second | That phase's rules |
|---|--:|--:|--:|---|
| Offer every read, queue 160 ms (twice) | 190,288 and 212,894 | 160 and 146 ms | 15,316 and 11,312 | Failed in both |
| Offers paid for by answers | 30,066 | 168 ms | 12,956 | Failed |
| The same, and a queue of 80 ms (**kept**, twice) | 80,748 and 9,020 | 78 and 77 ms | 14,223 and 15,207 | Held in the second. The first broke earlier rules, and the rest of its verdict was not kept |

On 6 groups of 3 at a base of 26,000, with the machine to themselves, once each. Both passed the file.

| Design | The overload's first 5 s: served a second, p50, p99 | Its next 5 s: p99 | Refused | Passed on |
|---|---|--:|--:|--:|
| Old | 37,332, 195 ms, 942 ms | 672 ms | 22,369 | 212,610 |
| New (`3f13c2f`) | 41,126, 54 ms, 320 ms | 224 ms | 10,651 | 109,389 |

Offers are a budget, and not a pause after each refusal, because one busy node among idle ones must keep getting help though
a few of its peers say no. They continue while about half are answered, and otherwise fall to one read in 32.

A grid keeps 160 ms, since a read that never queues can take over 80 there. It offers a read to a neighbour first: before,
each refusal moved it on to another replica of that group, three steps away.

### What was left

The budget alone did not shorten the wait. And when other programs took over half of the nodes' cores and the offer was three
times what was left, the p50 of the served was still about 0.9 s, with many missed deadlines. That was not traced.
