# The voters at the peak

## The problem

At the peak, 12 groups of 7 on seven shared nodes take 6,000 updates a second. The voters were half of the whole cost: 5.5 cores at scale 0.1, and
6.3 with the full data. The aims were half of that, a login's median of 10 ms, and 45 GiB for the cluster with the full data. **All three are missed.**

These are shares of a profile of all seven nodes, with the full data, on 32 Xeon cores.

| Part | % |
|---|--:|
| The collector's threads | 23 |
| Writing and hashing the tree: leader and reproducer; the other five | 7; 10 |
| Running and reproducing updates | 10 |
| Replicas' turns | 12 |
| Sending, receiving and waiting | 14 |
| The log | 8 |
| Checking pages; checkpoints | 3; 2 |

An update is about four writes of the tree, and over half of those are the messages of checkouts.

## What was done

No change was timed alone at full size. *Profile* is the share that it aims at, and so an upper bound. *Simulated* is Quillmarket's mix of updates on the peak's layout, at 5 ms.
*Replay* applies that run's changes to a million products, with the old and the new code in turn on one thread.

| Change | Gain by itself |
|---|---|
| A shared node takes its leads back after 15 s, if both nodes' work fits one thread. A bulk load had scattered them over four to seven nodes for ten minutes | An earlier study put scattered leads at a fifth more |
| A follower leaves the quorum only after three late commits in a row. Jitter had made every node part of some group's quorum | A node outside the quorum woke 430 to 730 times a second, against 710 to 1,060, at twice the blocks |
| A node with readers hears of frames ten times a second, until it serves a read | Simulated: from 310 to 125 batches a second for each node outside the quorum |
| A node's seats hear each other between their turns. So a leader knows that its stamp is stored before it sends the block, and needs no second exchange to confirm its attestation | Simulated: half of those exchanges go, and a login takes 0.2 ms less. The rest lose a race with a reproducer that is quicker than a real one |
| A node's leaders ask the timekeepers at one moment | Simulated: a login takes 0.3 ms less |
| Heights older than 250 ms keep one state a second | Replay: states for each block hold 13 MB a second, and one for each second 4 |
| Followers apply 512 KiB at a time, not 128, and at once if they lose their leader | Replay: 75 to 83 ms a second, against 90 |
| A question about the deployment no longer makes a follower apply its blocks | Profile: 1.3% |
| Hashes of short values are remembered, values are overwritten in place, and short keys are compared in line | Replay: 6 to 9% of a follower's applying, and 2 to 3% of a leader's |
| In a crowd, chores get one turn in 20 ms, and the end of a block's job gives no turn to the node's own seat | Profile: about 4% |
| The window of snapshots is searched only when it can move, and tables' changes lie in arrays | Profile: 0.6% and 0.2% |
| Short queues forget their delivered messages four times a second | Simulated: 500 of 25,000 writes a second |
| The check of all pages may take an hour, not ten minutes | Profile: 2% with the full data |
| A node that leads several groups never syncs on its own thread | A trace showed all twelve waiting 2 and 4 ms for one sync |
| The tick halves under 52% and doubles at 72%, not 40 and 62 | Most of the leading thread's work is for each update. It was 46% busy at 20 ms, and so stayed there |
| The heap's target counts only the old generation, and gives it a sixteenth of slack, not half | See below |

## Measured

    ./stillframe bench workloads/peak.toml --groups 12 --replicas 7 --readers 2 --readers-apart --tls --rate 60000 --warmup 50 --seconds 15

These are single runs on 32 Xeon cores, and no page was wrong. The later ones shared the machine with work of a low priority, so their threads also waited for a core,
on the leading node about half as long as they ran. Their latencies are therefore too high. The run before lasted 60 s, on 28 cores.

| | Voters' cores | A login's median, ms | The cluster's memory, GiB |
|---|--:|--:|--:|
| The full data, before | 6.3 | 15.9 | 69 |
| After | 4.8 | 18.3 | 61 |
| With `--scale 0.1`, before | 5.5 | | |
| After, with a tick of 10 ms | 3.8 | 24.2 | 19 |

On a quiet EPYC machine at scale 0.1, the voters of 0.5.0 took 4.0 to 4.5 cores, with medians of 17 to 19 ms. In turn with those, a build with only some of these changes took 4.2, 4.3 and 5.6, which is **no gain**. It lacked
the rules for the quorum, the syncs and the tick, and could still leave leads scattered. The whole has not been run there.

## Tried, and not kept

| Option | Result |
|---|---|
| Prefetching the paths of 32 writes at a time (`51d99cc6`) | The second descent cost 13% of a replay, and saved as much, also with cold caches |
| Much larger batches on followers | 8 s at a time saves a further fifth of their applying. The tree's shape depends on the order of writes, so they cannot be sorted or merged. A follower that took over would need tens of milliseconds |
| G1, with 192 MB young | Voters took 3.8 to 4.0 cores against ZGC's 3.7 to 4.2, on a quiet EPYC machine. With the full data one node had 13.7 GB resident against 8.7, and paused for 10 to 26 ms each second |
| The JDK's own inlining | 12% of a replay. A cold node would take three times as long to compile |
| Writing `end-of-log` only when a log leaves the journal | At most 0.7%. Damage just after a replay could then pass for a torn write |

## What stands in the way

- **The leading node's one thread is the path of every update.** It takes half a core at 10 ms, and its profile is flat: nothing but sending is over a tenth of it. An update passes through it four times, behind
  the other eleven groups. A tick of 5 ms brings it near saturation, so a median of 10 ms needs the leads on two or three nodes. One such run had 11.7 ms, for 5.6 cores.
- **Nodes 0 and 1 are three fifths of the voters,** and the two service workers alone are 0.8 cores. Updates and messages run twice, and the tree is hashed for each block, as the promises require.
- **Each other node needs about 0.2 cores** to apply, collect and save, however seldom it wakes. Nearly half of its applying is hashing, since a leaf hashes all its values again. Less needs another format of the tree.
- **The full data is 4.5 GB live on each voter,** so seven voters and two readers hold 40 GiB before any room for garbage. A leaf costs about 160 bytes beside its page, in three objects. Packing a lowest inner node with its
  leaves into one array would save about 0.7 GB a node and most of the old generation's marking. It was not built.
