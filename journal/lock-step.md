# One round for all of a node's groups

## The problem

At the peak, 12 groups of 7 on seven shared nodes took 5.4 cores for 6,000 updates a second, with a login's median at 12 ms. The aim was 2.8 cores at 10 ms.
[Trimming](voters-at-the-peak.md) had gained nothing. These are thousandths of a core at `8d180057`, from async-profiler and `schedstat` on 24 quiet Xeon cores, at scale 0.1:

| | The leading node | The reproducing one | Each other in the quorum | Each outside it |
|---|--:|--:|--:|--:|
| Turns, sending and receiving | 700 | 170 | 115 | 85 |
| Running and hashing blocks, or applying them | 690 | 545 | 85 | 85 |
| The log | 110 | 95 | 95 | 35 |
| The collector's young generation | 165 | 135 | 75 | 70 |

The groups shared bundles and syncs only by chance. Each had its own `service` thread, which woke for every block. In the simulator a block took 8.8 turns on its leader and 4.8 on its reproducer.
A block that was empty, or that waited for a round of its own with the timekeepers, cost four nodes another sync.

## What was built

*Simulated* is `SteadyLoad` on that layout, at 500 updates a second for each group and a tick of 5 ms. No change was timed by itself on a quiet machine.

| Change | Gain by itself |
|---|---|
| `ServiceCrew`: a few threads run a tick's blocks one after another, and wake the node's thread once | The leading node's `service` threads woke 387 times a second for 1,183 blocks, where they had woken for each. With the thinner share that was kept, see below |
| `Stride`: a job's end, a finding, an append and a write each take a step, and no turn | Simulated: 8.8 to 4.0 turns a block on the leader, 4.8 to 2.2 on the reproducer, and 2.6 to 0.6 elsewhere in the quorum |
| A node's leaders ask the timekeepers together, once for each tick. A busy group's empty block takes the steps of a full one | Simulated: the leading node sends 2,786 bundles a second for 4,226, and a follower in the quorum 284 for 611 |
| Replies leave before the turns that follow a commit | It costs a bundle for each reader and tick |
| Messages between a node's own leaders go straight, with no hub and no probes | 174 probes a second, and their turns |
| A reader gathers updates until a third of a tick before the next | Counted with the rest, below |
| The tick is 7.5 ms while a round outlasts 5 | See the curve |
| [The log](#the-log) | Two writes of a file less for each block, and 22 of a follower's 68 MB of garbage a second |
| A channel's names stay encoded, and a block's buffers have their exact sizes | At most 30 of the leading node's 308 MB of garbage a second |

### The rules

- **No group waits long for another.** A job that has waited 2.5 ms gets a thread of its own, and so is heard of at once. `ServiceCrewTest` holds that with a clock of its own.
- **A step does a part of a turn, in the same order and under the same conditions,** and asks for a whole turn at anything unusual. What it leaves out waits for the next tick or commit. No promise rests on when a turn comes.
- **An update that misses its node's round takes the next tick.** It would otherwise gain a tick, and cost every node in the quorum a sync.

### The log

A busy log gathers its batches in memory, once the journal has made them durable, and gives them to its file every 200 ms or 48 KiB. A log that is opened while the journal still has
batches for it starts blank, as after a lost journal. The node always releases it first, which puts them back.

The journal's own upkeep, which is growing its file and syncing a log so that an old file can go, now follows a round's acknowledgements. It had made about one round in five slow on each node, by arithmetic, and a commit waits for the slowest of four.

### Room for keys

`auth` holds most of a node's idempotency keys, and had a twelfth of its room. A replica now [borrows](../docs/reference/limits.md#room-for-idempotency-keys) half of what its neighbours can spare, both of their room for keys and of their pages' heap.

| Option | Why, or why not |
|---|---|
| A higher default | Twelve groups could then all take it |
| One pool for the node | A flood in one group would refuse the others' keys, against P8 |
| **Each keeps its share, and a borrower gives way** | If the lenders fill up, the borrower takes no new keys and pages out. Only its index of keys then exceeds its budget, by about 3% of the heap at worst |

## Measured

    ./stillframe bench workloads/peak.toml --groups 12 --replicas 7 --readers 2 --readers-apart --tls --scale 0.1 --rate 60000 --warmup 50 --seconds 17

These are single runs on a quiet AMD EPYC machine of 32 cores, and no page was wrong. They had the crew, the shared round and the log's gathering, but steps only for jobs and writes, and neither early
replies nor the later upkeep. Counters in the nodes cost some 20 thousandths of a core. The tick was fixed from outside.

| With a tick of 7.5 ms | Voters' cores | A login's median, ms | Memory, GiB |
|---|--:|--:|--:|
| A `service` thread for each 1 ms of work | 3.29 | 15.0 | 20 |
| **One for each 0.4 ms** | 3.32 | 14.1 | 20 |
| The JDK's own inlining, with 1 ms. Its compilers were still busy | 3.35 | 14.3 | 21 |
| G1 with 192 MB young, with 1 ms. Its heaps had no target, so the memory is not comparable | 2.88 | 14.5 | 33 |

A first run with the default tick of the time had six elections, and went to 10 ms: 3.94 cores and 20.7 ms.

With `updates.toml --rate 200000` and default limits, the same build served 20,000 updates a second with a p99 of 58 ms, in 6.9 cores, and passed. Its leads had spread over two nodes.

### With everything

These ran in turn on another such machine, which was slower. Its host took much of its time in the first two.

| | Waiting for the host, s | Voters' cores | A login's median, ms | Pages' p99, ms | The file's rules |
|---|--:|--:|--:|--:|---|
| `8d180057` | 324 | 6.14 | 45.1 | 52 | Missed |
| `e5a2b5b3` | 193 | 4.53 | 23.8 | 31 | Missed |
| `8d180057` | 18 | 6.20 | 13.8 | 12 | Kept |
| `e5a2b5b3`, with 5 ms in place of 7.5, and counters. The tick went back and forth to 10 | 4 | 4.63 | 16.0 | 25 | One second missed |

No page was wrong. So the voters cost about three quarters of what they did. **Both aims are missed, and the default tick has had no run on a quiet machine.** The last row's p99 is not explained: the first runs
had 10 ms, so the later steps or other changes since may have lengthened the tail. `updates.toml` passed again at 20,000 a second, with a p99 of 58 ms in 7.5 cores.

## What stands in the way

- **A round takes 7 ms,** in the first runs: 0.5 until the cut, 1.0 to run, 2.3 to reproduce and 3.2 to log. The timekeepers' round adds 0.9, and the way to the leader and back 1.9. So a median of 10 ms leaves
  no time to wait for a tick. A tick of 5 ms puts each round behind the last, and was no quicker.
- **Twelve groups take each step one after another,** on the leading node's thread, which is 60% busy. Two leading nodes would halve those steps, and double every follower's syncs.
- **Most of what is left is for each update.** Running twice takes 0.8 cores, applying five times 0.3, and the collector 0.4. About two messages go with each update, and they are over half of the tree's writes.

## Not built

| Option | Why not |
|---|---|
| Logging while a block is reproduced | It would save 2 ms and a turn. But a new leader could then commit a block that nobody had reproduced |
| Timekeepers on the leading and the reproducing node | It would save three of a tick's four exchanges with them. One fault would then take two leaders and the era together |
| More room for garbage on a node that collects often | The leading node's collector would halve. A bulk load would then grow every heap by gigabytes |
| Packed leaves, and a leaf's hash in one pass | No time was left. Memory is as it was |
