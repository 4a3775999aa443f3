# Warm successors

## The problem

When the leading node froze for 700 ms under 10,000 updates a second on six cores, calls failed for up to 13 s, in about 21 elections for 12 groups. [The rules](../core/CONSENSUS.md#leads-under-load) that came of it are in the code's guide.

These runs are `stall.toml` with that freeze: 12 groups of 3 on shared nodes, one reader, TLS, and six cores of an EPYC whose other cores were more or less busy. Nothing was stolen, and no page was wrong.
`-Xlog:jit+compilation,deoptimization,class+load` and each thread's `schedstat` showed five causes.

| Cause | How it showed |
|---|---|
| The successor had never led | In 13 s it loaded 926 classes, optimised 1,003 new methods and discarded 381. In the first second its two compilers took 0.4 and 0.5 cores, and its other threads 1.1, against 0.8 when warm |
| The leads went back | From 8 s later, one every half second. That was the second move |
| The groups did not elect together | With a warm successor, 4 groups elected after 160 ms and 8 after 500, and in another run 8 and 3. The likely cause is that the first winners' backlog makes the node's turns late, which lengthens the others' timeouts |
| Stuck pages went to voters | 0.3 to 0.5 s into the pause, the reader offered them. Each voter that got one compiled the engine for reads, copied tables, and discarded the codecs that its updates share. In the collapse below, all three did |
| The deposed leader ran reads | On waking it took the reader for silent, and ran its lost updates' reads itself. It loaded 448 classes and optimised 543 methods, for nobody |

**A warm successor alone was not enough.** That was the first guess, and its first run was the worst of all.

## What each step gained

Each row is one run, and the load on the neighbouring cores differed. The counts of methods depend less on that than the times do.

| Build | Failed calls | Updates' p99 in the 5 s of the freeze, ms | Elections | Methods that the successor optimised anew; discarded | Classes loaded on the successor; the old leader |
|---|--:|--:|--:|--:|--:|
| Before, on a quiet machine | 0 | 860 | 24 | 1,003; 381 | 926; 41 |
| The successor always leads one group (`ae43122d2`) | 160 | 963 | 11 | 326; 322 | 272; 152 |
| It is lent four leads (`7b633f8ca`), with busy neighbours | 57,000 | 2,048 | 28 | 578; 450 | 659; 448 |
| And the other three causes are gone (`0c5f02618`) | 0 | 188 | 12, and 3 for practice | 261; 107 | 20; 5 |

In the third row a write of the successor's log also took over 500 ms, so that it handed five leads to the cold third node. The disk was shared, and was not timed in that run.
The last three causes were not timed apart. Each has a scenario in `BusyLeadsTest`, and a planted bug that the scenario catches.
A second freeze in the last run, of the new leader, failed no call either, with a p99 of 365 ms.

`short-freeze-moves-leads-to-cold-node` then passed three times running, with no failed call, on cores that were 72 to 74% busy. The voters' compilers took 41 to 44% of a core afterwards, where they had taken 87 to 109%.
Much of that is the third node's practice. The final code passed three times running too, with no failed call, and 29 to 49%.

The old build also passes on six cores of a quiet machine, as the first row shows. So the script ran on **five** cores, with `4a2f3526c` and `226e46aa3` side by side, twice, swapping cores. The newer build has other work of the same hours too.

| | Before | After |
|---|--:|--:|
| Calls that failed from 3 to 13 s after the freeze | 19,348 and 26,852 | 0 and 0 |
| In the first 3 s | 21,174 and 19,247 | 0 and 0 |
| Updates' p99 in the 5 s of the freeze, ms | 1,745 and 2,114 | 295 and 285 |
| Elections, with those for practice | 23 and 30 | 17 and 13 |

## Other faults

| Fault | Before | After |
|---|---|---|
| Four groups of 5 on separate nodes, six cores, 2,500 pages a second. Two nodes of each group, with its leader, are killed and restarted. One run each, not side by side | 5 bad seconds and 908 failed calls. The leads went back from 54 s after the kill, and updates' p99 was then 553 ms | No bad second and no failed call. No lead went back |
| The leading node's links crawl, on five cores (bug 2822) | Up to 12 bad seconds, in [earlier runs](overlapping-faults.md#the-figures) | None in three runs. Updates stopped for 0.3 to 0.6 s |

The first of those was not run at the peak's size, where three nodes of each group had cost 34 seconds. The old build's bad seconds came before any lead went back, so that gain is not this entry's.

## The options

| Option | Why, or why not |
|---|---|
| The successor always leads one group (`ae43122d2`) | Every follower then hears two nodes and syncs twice in a tick. The two followers' node threads took 0.34 and 0.19 cores, against about 0.20 and 0.10 |
| **It is lent four leads, one after another** | Compiled code stays, so after about half a minute the calm peak pays nothing. It meets several services' code, and every node meets the code for a change of leader. It needs no agreement, since a lent lead returns as any stray one does |
| A private group | It needs a disk, peers and updates of its own, and would teach the JIT the wrong branches. Not built |
| No traps for unseen branches on voters (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | The successor discarded 11 methods in place of 107. But side by side at 4,000 updates a second, calm voters took 1.60 cores against 1.38 |
| The line is a ring of all nodes | A rolling restart would move the leads seven times |
| The line never changes | The second stop of a rolling restart would hand all leads to the node that has just started |
| **The first three nodes take turns** | A rolling restart moves the leads three times, and only three JVMs ever compile a leader's code |

A stopping leader used to choose the follower with the longest log, so each stop scattered its leads. It now waits for the next in line.

## Shedding

In `surge.toml`'s rush, the leading thread ran for 58% of the time and waited for a core for 38%. That counted as saturated, so it shed leads onto five cold nodes, and the run never recovered. At full size, threads that ran for 70 to 80% shed leads with no fault, for two bad seconds.
A thread now sheds only if it really runs for 90% of the time. The same measure shows a machine that is starved ([bug 3250](bugs/bug-3250-starved-node-keeps-its-leads.md)).

## What is left

- Practice costs what a cold failover did, about 4 s of CPU, but for one group and while there is room. It begins 5 s after a crowd does, or after a change of leader. In a surge that is still a busy moment.
- Nothing is lent while the leading node is over 80% busy, or its reproducer over 60%. A node that restarts in such a cluster stays cold.
- At first nothing was lent while blocks were at their longest interval. With 120 groups they always are, so no successor practised in a run at full size. That condition is gone, but **that run was not repeated.**
- A quiet cluster's voters are cold for a crowd, leaders included.
- The reproducer's place returns to a restarted node as soon as that answers a trial within 20 ms.
- A separate node has only one group, so its successor is always cold. It only keeps the lead.
- Until `upgrade`, shared nodes hand leads back as 0.6.0 does, since a node of that release would undo every other move.
- Readers take their feeds from the node after the preferred one. After a failover that is the leader.
