# Updates in a crowd

On 84 slow machines with 2 ms round trips, three figures missed their marks. The simulated figures below are for 12 groups of 7 and
6 readers with no vote, one seed each unless it says otherwise. Code takes no time there.

## A checkout took two blocks more than a login

Its p99 was 103 to 120 ms, against a login's 56 to 72 and a limit of 100. With no pages, 98.8% were in time. Its reads took the frame of the
first block after it arrived. The [words](order.md) for that frame come about five round trips after the cut, which is just after the next
20 ms tick.

All that freshness needs is a stamp that the group sealed *after* the update arrived. The block before is often such a stamp: it
has been cut, but is not certified yet. Its words come a round sooner. So a try takes that frame if it can, and if nothing that it
read has been written since. Nodes used to hold updates until 5 ms before the tick, when that block is long certified. They now
remember which methods called reads, and forward those at once.

| Round trip | Plain update p50, p99 | Update that calls reads, before | After |
|---|--:|--:|--:|
| 3.6 ms | 28, 38 ms | 66, 78 ms | 57, 73 ms |
| 5.2 ms | 36, 46 ms | 76, 86 ms | 64, 82 ms |

That is at 100 updates a second for each group, and it costs under 1% more batches. The tail gains less than the median, since an
update that comes just after a certificate still waits for most of an interval and then two blocks.

A planted bug that takes the block before even when it was sealed on arrival was missed by 500 seeds, since it can
matter only after another group has acknowledged an update without this one's seal. `ChainedUpdateTest` catches it.

| Not built | Why |
|---|---|
| The leader waits past its tick for answers | Every reply in the cluster waits for its seal, and so do the next words. The delay would feed itself |
| An interval of 30 ms | It adds 10 ms to the wait for the first block and 10 to the second, and 30 more whenever the words miss |
| An interval of 15 ms | A third more blocks, when their cost is also over its mark |
| Leaders announce each cut as an anchor | One more trip to the hub and back for each block |

## Why a checkout cannot take one block

Its reads must include all that any group had acknowledged when it was sent. A group may acknowledge without hearing this one (P8), so
only a message from each, made after the update arrived, can show that. The words are those messages, and they follow a seal. So
an update that arrives after one seal needs the next, and then a block of its own.

| Way | Why, or why not |
|---|---|
| Read at the last stable frame, and hold only the reply for the words | If they show a doubt, a stale read is already committed |
| A second round of words, just before the tick | About 10 more batches for each block of 29, and on slow links it must start as early as the seal does |
| A block between ticks, for checkouts alone | Every group must seal it, or its doubt makes reads with its token wait for the next |
| **Start the reads of those that came between a cut and its seal at once** | They used to wait for the next cut to be run at all. It moves their first run, and adds none |

That took the median from 37.5 to 33.3 ms in the simulator, with round trips of 1 ms and a plain update at 19.3. The gain is the time that
a seal takes, so it grows on slower machines.

## The interval

Any crowd used to get 20 ms, so 360 updates a second waited as long as 6,000. These are batches a second for each group, which is what a voter's CPU
follows, and the medians of a plain update and of one with reads, in ms. They are simulated: 12 groups of 7, an even load, round trips of 1 ms.

| Updates a second | 5 ms | 10 ms | 20 ms | The default now |
|--:|---|---|---|---|
| 100, no crowd | 2,727; 6.8, 14.9 | The same | The same | 2,244; 6.5, 14.8 |
| 360 | 3,772; 9.6, 16.5 | 1,975; 13.9, 21.1 | 1,082; 18.7, 35.7 | 3,778; 9.3, 16.3 |
| 1,000 | 3,959; 9.6, 16.5 | 2,145; 14.2, 23.1 | 1,191; 19.8, 37.5 | 3,965; 9.7, 17.0 |
| 2,500 | 4,336; 9.8, 16.6 | 2,363; 14.2, 22.5 | 1,325; 19.2, 37.7 | 2,357; 14.0, 19.0 |
| 6,000 | 4,887; 9.9, 16.3 | 2,614; 14.3, 22.5 | 1,452; 19.4, 37.5 | 1,467; 19.2, 33.3 |

Once every tick has a block, the cost hardly depends on the rate. So there is no best point, only a choice: voters that have CPU to spare
spend it on latency, and a small crowd sends 2.6 times the batches of the peak. Those blocks are mostly empty, and nobody runs or reproduces them.
A leader whose blocks are slow anyway has no CPU to spare or little to gain, and asks for 20 ms.

A round costs every group, so a large cluster should not do that. At 120 groups of one, 360 updates a second made no crowd, and the busiest hub
handled 22,400 batches a second. A leader now takes up to 24 groups to be as busy as itself, not 12, and the hub has 13,800.

## A busy account

With a few very busy accounts, `add_to_cart` and checkout had p99s of 440 and 400 ms. A checkout claims its cart, and younger updates wait. But the second
checkout of a frame finds the cart empty and needs another round of reads. Meanwhile the `add_to_cart` that stood between the two went in, and spoilt the tries of
all that were left. So a cart took one checkout in three or four ticks. A plain update that has begun to wait for a frame now waits for all of its tries.

| p99 in ms on one basket, a fifth of whose updates pay (`HotAccountTest`) | 50 a second | 200 | 500 |
|---|--:|--:|--:|
| Round trips of 1.8 ms, before | 125 | 128 | 242 |
| After | 92 | 127 | 129 |
| Round trips of 3.8 ms, before | 157 | 194 | 680 |
| After | 125 | 170 | 171 |

The first two columns gain from claiming after one conflict instead of two, which raises the median at 200 a second from 42 to 71 ms. Making tries wait
for a frame in the same way was a wrong guess: two of them waited for each other until their deadlines.

## A follower that needs longer than a tick

At ten times the peak, `auth` refused 29% of its 15,000 logins a second while its leader used half a core, and every group's updates took 300 ms. That group made 37 blocks
a second where the others made 50, and its threads waited for a core as long as they ran. We take it that the reproducing follower needed about 30 ms for each block, most of it in hand-offs.
The leader went on cutting small ones until 16 waited, and the whole cluster's replies wait for those seals.

A crowd's leader now keeps three blocks unreproduced at most, so they grow until the follower keeps up. One that has updates left over also fills a block for 30 ms, not 15. With
simulated followers that take 15 ms a turn, an update went from 549 to 180 ms.

## A hot leader's collector

A node keeps its heap at about 1.5 times what is live. A hot leader makes 15 KB of garbage for each update, so it collected every second or so, and each
time marked ten seconds of snapshots again. Its target now also has room for ten times their size, which at the peak is nothing.

| µs of CPU for a login, with a million users | The collector | The threads that work |
|---|--:|--:|
| One simulated node at 35,000 a second, with a target of 900 MB | 51 | 38 |
| That, promoting after one collection | 49 | 38 |
| With all of its 4 GB | 16 | 36 |
| One real node at 12,000 a second, before | 22 | |
| After, twice | 10, 10 | |

Those are single runs on a busy machine. Keeping fewer snapshots would also do it, but a read at a dropped height would have to apply thousands of rows.

What is left on the service thread is flat. The tree takes half: 14% to find the row, 13% to write it and 24% to hash. Receipts take 17%. Hashing a key once,
sharing a digest, and not looking a row up again before it is replaced took 7% off that thread's share of a profile, and a tenth off what an update allocates.
Remembering the hashes of values under 8 bytes gained nothing, since even a small record is longer.

## Logins beyond one shard's capacity

On two-core machines, one shard that was offered 35,000 logins a second served 11,100, with two elections. 0.2.0 had served 22,300 of 30,000, so we suspected a regression. But that
run had a tenth of the users, and other machines. So both builds ran in turn on one busy host: a group of 3, each node held to one core, with links of 1 ms, for 12 s after 15 s of warm-up.

| Logins served a second | 0.3.0 | 0.2.0 |
|---|--:|--:|
| 45,000 offered through three readers, 200,000 users | 24,900, 10,800, 25,600 | 22,500, 23,500 |
| 25,000 offered through the followers, 2,000 users | 14,600, 24,700 | 19,500 |

No run had an election while it was measured. In the two faster runs of the first row, the leader's core was over 90% busy. During the slow one the host's load doubled, and
every process was slow, but that is no proof of its cause. Most of the excess found no free connection in the generator, which also sent a tenth of the first row's requests late. So these runs
test capacity more than refusal. They show no steady loss, and nothing was changed. The 11,100 and its elections are not explained: that needs both builds on the same machines, with a million users.

## A frozen leader was missed late

Updates resumed after 490 to 590 ms, against a limit of 500. We suspected the thrifty appends, since a follower with a short log could
campaign first, and then the 500 ms hold. It was neither: the simulator resumed in about 340 ms. A leader that is *killed* cost
120 to 220 ms on those machines, so the rest is probably a new leader's cold code. That was not taken apart.

The 300 ms of silence are sized for an idle group, whose heartbeats are 130 ms apart. In a crowd a quorum hears its leader every 20 ms, so
followers now wait 90 ms less. The slowest update in a calm run on those machines took 165 ms, and an election now needs a stall of about 190.

| Updates resumed after, least to most | Before, 16 seeds | After, 8 and 12 seeds |
|---|--:|--:|
| The leader freezes | 323 to 350 ms | 238 to 268 ms |
| It is cut off with two followers | 322 to 383 ms | 248 to 278 ms |

One run on real processes, 19 s old and on a busy machine, resumed after 473 ms. There is no run of the earlier build beside it.

## An heir with slow links

With a tenth of 210 nodes killed and the next tenth slowed by 100 ms, updates resumed after 880 ms. The first in line to lead was always a slowed one. The others made way
for its pre-vote for 100 ms, just long enough for it to win, and it then needed five slow round trips for its first block. They now wait 40 ms. Where every
link is that slow, they have begun their own campaigns before they hear of its.

| Simulated, 12 groups of 7, two seeds | Before | After |
|---|--:|--:|
| Updates resume after that strike | 659, 627 ms | 295, 302 ms |
| A leader's links slow down, and the last update that takes over 100 ms is sent within | 800, 700 ms | 700, 700 ms |

The second row is from sending the second survey of round trips 25 ms after the first, not 150. Surveying more often throughout would gain more, but would move
leaders that are only short of a core for a moment.

## Every follower was eager

Only a quorum should get each block at once. But the profiles showed every follower that was sampled serving fetches, and applying each block for
them on its replica's thread. Each reader fetched from the replica with its own number, so six readers kept six replicas eager. Readers now
share four followers: the three that a quorum needs, and a spare, so that a commit need not wait for the slowest of three. At 500 updates a
second for each group, three took a group from 2,129 batches a second to 1,990, and four to 2,055. That is far from the 30% of the cores that were wanted.

On real processes the machine was too busy to tell. Of two clusters side by side, whichever started first had far longer tails, and the
second took 2.4 cores with either build. There a checkout's p50 and p99 were 67 and 96 ms before, and 60 and 102 with three followers, and a
login's 28 and 52, and 32 and 67. That hint of a longer tail is why the spare was added.

One follower for all readers would spare three more from applying each block. But readers with small stores fetch five rows a
page, and one thread would then serve all of a group's.

## A lone update

`bench calls` on 6 groups of 3 and 8 cores of a busy machine, one run of 20 calls each, this build and the first release: a put took 6.8 and
7.5 ms, a `fresh` walk 11.5 and 7.7, and six dependent `fresh` hops 10.2 and 9.8. That is too few calls to rank the puts. A `fresh` read
does wait for more: every group's block, and then its word. Nothing was changed for either.

## Time went back

Reading at the earlier block first left a try with the later block's time. Tries of one frame do not conflict, so one with the later time could commit before one with the earlier,
on the same row. A recorded run on real processes showed that once in 51,099 changes, and no rule of the checker covers it. A try's time is now its frame, and `UpdateTimeTest` fails without that.
