# Judging health by comparison

## The problem

At the peak, a leader that lost a fifth of its packets cost [19 bad seconds](bad-day.md), and a group that was 900 ms late cost 21. Both came from judging by a fixed time.

- The lossy leader judged itself, by its last round trip, so one prompt echo cleared it. Its late heartbeats made its followers more patient, and it won each election that it caused. With
  crawling links its hand-over was stuck behind its own blocks (bug 251).
- The late group gave up the timekeepers after 750 ms, though they answered. No page could then join it with another group, and most were refused as `overloaded`.

## An ill node

Only the last option was built.

| Option | Why, or why not |
|---|---|
| The leader judges itself by its slowest trips, and abstains for longer each time | Its verdict and its hand-over must cross the links that are the trouble |
| Each follower drops a slow leader by itself | One bad link would start elections. Followers decide at different moments, and each refuses the others' votes meanwhile |
| Ping all the time | It would save the 130 to 300 ms until an alarm. But 840 separate nodes would send 120 messages a second each, for nothing |
| **On an alarm all time their trips, and a node that a majority finds slow is treated as dead for 400 ms** | An ordinary election follows, which needs nothing from the ill node. One verdict serves all of a process's groups, its place as reproducer, and its place as timekeeper |

It replaces `RoundTrips`, the leader's abstention, its ten minutes of reluctance for slow links, and the exception for starved shared nodes. To Raft a shunned leader is only lost messages, so
no quorum depends on a verdict. `RandomFaultsTest` gives replicas random opinions, and the random and market runs have links that stall and crawl as TCP's do.

Three kinds of slowness must not count, since they would follow the lead: a thread that stood still, which each ping reports; a link that is full; and mere silence, which the timeouts
handle. Should trouble follow the lead all the same, demotions come after 1, 4, 16, 64 and 256 s. Nodes that [fall ill together](overlapping-faults.md) do not count as that.

These are simulated: 2 groups of 3 on shared nodes, 200 updates a second, a fifth of the leader's packets lost, and 12 seeds.

| Rule | It had lost the lead for good after, at worst |
|---|--:|
| An alarm only if a majority's echo is late, and two late pings to suspect (one seed) | Over 2 s |
| An alarm for any late echo, which each late ping renews | 1.8 s |
| And one echo that is 100 ms too late is enough | 0.9 s |

Readers get no verdict. They already race their sources, and a far node that is ill to its peers may be a reader's nearest.

## A steady lag on noisy hosts

In two [large runs](large-run.md), a leader with 100 ms of lag kept its leads for 40 s (bug 2820). No node logged a verdict on it, so neither the gap between demotions nor the election was at fault.
Each trip was excused by the observer's longest stall of the last second or two, and by twice the neighbour's. Stalls of 15 ms thus hid the lag, and with two of seven dead, all four others had to see it at once.
By estimate a leader's own traffic excused another 17 ms. The logs hold no trips or stalls, so the cause was shown in the simulator, where each node stands still for 10 to 70 ms four times a second.

| Option | Why, or why not |
|---|---|
| Count a majority of the living | Three observers would be as blind as four, and a minority could demote |
| A smaller allowance | Single trips do meet the longest stalls, so healthy nodes would be demoted |
| **Also judge the quickest of four trips that do not overlap** | A stall holds up one of them, and a slow link all. Only the stall that a message meets on average excuses it, or a link that is wholly full |

With that noise and two nodes dead, others had both leads after 0.6 to 1.3 s in 12 seeds. The noise alone demoted nobody in 16 seeds of 15 s. Under the old rule the leader still led after 2 s in both seeds that got so far.
In one short run of real processes, with 12 groups of 7 at 2,000 pages a second and two nodes killed, the lagging leader had lost its 12 leads after 0.85 s. In that phase of 15 s, 93.8% of the pages with a new token were good.
The old rule was not run there, and **the large run was not repeated.**

## A late group

| Change | What showed the need |
|---|---|
| It waits up to 1.5 s for timekeepers that it still hears of | Patience that follows the last rounds was tried earlier. The first late round has none before it, and 542 pages failed in a simulated 10 s at 1.2 s |
| No two timekeepers share one set of nodes, and no era changes by choice while a group is late | A late group takes two trips to enter an era. At 1.2 s that failed 1,592 to 2,182 of about 4,700 simulated pages, and now none |
| A copy of an answered update has no deadline worth going alone for | Senders repeat an update while its reply is on the way, each time with less time left. That cost 12 bad seconds on real processes, and now none. The simulator's short updates had not shown it |
| A late leader does not hand the lead back | A new leader takes the same two trips |
| Pages with a token wait for it in a room of their own, in order | They had 512 places, and then fetched from the late group. By estimate the peak needs 1,000 |

The price: a leader that hears the others but is not heard cannot be told from a late one, so its updates wait 1.5 s in place of 0.75 s, unless their deadlines are shorter.

## On real processes

Each figure is one run of `bench`, with the faults of `workloads/bad-day.toml`, and gives bad seconds. No page was wrong.

| Cluster and pages a second | Code | Lossy leader | Late group | Lost zone |
|---|---|--:|--:|--:|
| 12 groups of 7 at 60,000, on 28 quiet cores | `78191efe` | 19 | 21 | 11 |
| The same, on a noisy virtual machine | `bd0476ab`, in which copies still hurried the late group | 1 | 17 | 1 |
| 12 groups of 3 at 1,500, on four cores | With that mended | 0 | 0 | |
| 12 groups of 7 at 60,000, on 32 cores beside idle-priority work; late for 16 s, lossy for 12 s | With that mended | 1 | 10 | |

The zone's 1 counts only its loss. The 11 also counted its return. In the last run the lossy node had lost its leads after about 1 s.

**The late group misses its target of 2 at the peak.** It never went alone there, and its worst second had 79% good pages, where it had almost none before. Of about 52,000 failed calls, 40,410 got no
connection in the generator, and 9,074 were `overloaded`. The likely cause is that each update holds a connection of its own, and thousands then wait for 2 s. That was not traced.

## A lossy leader at the peak

At `c2651907` a lossy leader still cost 6 bad seconds, and 4 in another run, where the readers' lanes refused 45,000 pages. The nodes' cores rose from 9 to 25 for three seconds. The verdict was not slow: it took 0.7 s in most real
runs, though 2 to 15 s on starved cores. The cost is code that is cold, or that the JVM discards. In a run of three such faults, the first failed 10,438 pages and the others 189 and 291. One look at the peak
found 36 methods discarded in the readers, for three reasons: offers of stuck pages to the other reader, the application's first reads in the general engine, and the change of era. That run had no bad second.

| Finding | Change | What it gained by itself |
|---|---|---|
| A reader's number chose the voter to which it offered stuck pages. On shared nodes the first two readers always chose the leader and its successor, which then ran pages and copied tables as it took the leads | The last in line to lead come first | In the simulator those two ran all such pages, and now none |
| Once a group was 1 s behind, every read that needed it went to the general engine, only to wait there | Compiled code waits up to 1.5 s, if the group's attestation is late too | In the simulator such a read stays compiled |
| The same wait for any feed (`e5bd962c`) | Not kept | With a feed that had stalled by itself for 4 s, 584 of 1,947 pages missed their deadline, in place of 384 |
| After 290 ms, fetched rows take a few of the waiting reads to the general engine. So over 32 waiting batches were held for 1 s (`e5bd962c`) | Reverted | That outlasts a page's deadline: 193 of 557 pages failed in place of 26. It spared the general engine few reads |

**No gain was shown on real processes.** Three [bad days](bad-day.md) with `e5bd962c` had 3, 2 and 3 bad seconds for this fault, where the target is 2. The same fault cost from 0 to 6 before. Eight cores of a crowded machine were too noisy to compare builds.

These were not tried:

- To offer no page to another reader while thousands are stuck. The ration of offers relieves few of them, and the first offer discards the code that routes every page.
- To excuse a trip only by the stalls that it met. Today any stall of the last two seconds does, so stalls of 50 ms hide TCP's first timeout.
- To start a returning reader below a sixteenth of its share. One rolling restart failed 2,907 pages at a reader, about when it first took calls, which is about that share. Its cause was not traced.

## What is left

- Slow updates must not use up connections.
- Updates that find too many waiting for a late group are still refused as `overloaded`, with the reason `waiting_calls`.
- A cold successor. With four cores for five processes, the lead left the lossy node at once, and its successor then compiled for 20 s. Starved nodes also excuse each other, so the verdict took 14 s.
- An election in a late group costs about 1.2 s of slow pages in the simulator. So does the forced loss of its timekeepers.
- Two replicas cannot tell which is ill. Nor is a node demoted if the group has no majority without it.
- The timeouts that follow lateness, `SlowLeaderTimeout` and the timing of followers before a hand-over were not measured with the new rule on and themselves off.
- A reader opens its port after 25 s, but may rehearse for 40 s after it has its rows. On crowded cores it went on for 17 to 25 s with its port open. The clients do not ask whether a node is ready, so their calls would share its lanes with the rehearsal. `bench` does ask, and so cannot show that (bug 3200).
