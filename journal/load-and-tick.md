# A block's round, and a tick that follows the load

## The problem

The interval between blocks followed how long they took to commit, and that failed in both directions. On a quiet machine, 12 groups of 7 on shared nodes had a login's
median at 28 ms, which is that of a 20 ms tick. On slow machines, 30 groups at 20 ms filled each shared node's one thread, and the cluster collapsed.

## The curve

These are single runs of `7c2b64b7` on 32 cores of AMD EPYC, with `block_interval_ms` and `crowded_block_interval_ms` both at the interval. Every page was checked.
The first row is the range of three earlier runs with the defaults, since this one's was spoilt by the host's other tenants. In the second, the cores also waited for the host a fifth as long as they ran.

    ./stillframe bench workloads/peak.toml --groups 12 --replicas 7 --readers 2 --readers-apart --tls --scale 0.1 --rate 40000 --warmup 40 --seconds 10

| Interval | Voters' cores | The leading node's thread | A login's median, ms | A checkout's |
|---|--:|--:|--:|--:|
| The default, presumably 20 ms | 2.6 | | 27 to 29 | 48 to 50 |
| 10 ms | 3.6 | 58% | 16.1 | 36.6 |
| 5 ms | 4.9 | 74% | 12.5 | 25.7 |

So one more block costs a group of 7 between 1.1 and 1.6 ms, and halving the blocks frees a quarter or more of that thread.

## The rule

| What the interval could follow | Why, or why not |
|---|---|
| The time that blocks take | It cannot tell a full thread from a long link. At 20 ms a node also ran its twelve blocks one after another, which made them slow enough to stay there. It remains the rule for distance |
| The busiest node of all | Built first (`46bcb431`). A cluster of 21 nodes then ran at 40 ms with no thread over 47% of a core, probably because the host took half of one machine's cores |
| **The leader's node and the reproducer's** | They do most, and every block waits for both. Any other follower that is slow is passed over |

`Strain` doubles the interval after a second at 62%, and halves it after a second under 40%. No promise rests on it, and a new leader starts without it. Jobs that the thread
takes from workers do not count, since they would fill it to 50% at any interval. `StrainTest` catches six planted bugs named "Strain: ...".

## Where a round's CPU goes

These are shares of a profile with the kernel's stacks, of a node that led most of 12 groups of 3 at 1,200 updates a second, on a crowded machine.

| Part | % |
|---|--:|
| Replicas' turns, of which about half finds nothing to do | 29 |
| Running and hashing blocks, with their hand-offs | 22 |
| The log | 9 |
| Reading sockets, `epoll` and dispatching | 13 |
| Sending | 6 |
| Checking pages, and measuring the disk | 6 |
| Collector and compilers | 9 |

A block has no signature, and hashing the tree is under 2%. So a root each second would save little, and was not built. In the simulator a block of a group of 3 took 10 turns on its
leader and 5 on its reproducer, and 2 syncs.

| Change | Gain by itself |
|---|---|
| No turn for a leader's own write, or for a bulletin that releases no reply | 9.5 to 7.4 turns a block on a shared leader, simulated |
| Timers, repairs and the final stop are looked at once for each cut, and the need for cleaning five times a second | At most 2.5% of that profile |
| A small state is checked over ten minutes, not at 256 KiB a second | At most 3.6% of a leading node, and 6.4% of a following one |
| A node's thread runs one group's block at most, and workers the rest | Those blocks were 28% of the Java samples of a leading node's thread, at 40 ms |
| A follower applies what a sampled block needs on its worker | At most 1.5% of a following node moves off its thread |
| Open commands are not all reviewed in each turn while one lacks a leader | That was 26% of the Java samples of a reader's thread in the collapse |
| A claim asks once which groups its reads await, not once for each group | That was 9% of a leader's there |

| Tried, and not kept | Result |
|---|---|
| Gathering updates for a shared node at 5 ms | They missed the timekeepers' round. The simulated median went from 9.7 to 11.8 ms, with no fewer wake-ups |
| Sending gathered updates 3.6 ms before a 10 ms tick, not 2.5 | Simulated: 0.3 ms better on separate nodes, and 0.8 worse on shared ones |
| `-XX:+UseTransparentHugePages` | 376 ms of CPU a second for a group of 3, against 372 beside it, without compiling |
| The serial collector too, which has no barriers on loads | 335. That tenth does not repay [its pauses](collector.md) |

Letting the reproducer log its own result would spare two of a round's batches. It was not built: a leader that then discarded the block would leave two entries of one term and index.

## A hot leader

At 80,000 logins a second, the leader's busiest thread had a third of its time to spare, and yet the p99 was about a second for 20 s. With `-Xms8g -XX:+AlwaysPreTouch` and the JDK's
own inlining, the same build passed, with a p99 of 91 ms. That is one run each. The inlining saved only a tenth, so we take the cause to be the heap's growth, in which all garbage goes to untouched pages.
Two fallbacks then added work to a group that was behind:

| Cause | Now |
|---|---|
| The heap's target could leap by gigabytes | Its room for garbage grows by 128 MiB a second |
| After 100 ms of silence, every waiting update was sent again. Answering late copies from their receipts took a tenth of an overloaded service thread | While over 128 wait for a group, and it has settled none that was sent later, a node repeats 500 a second. A stall of up to 450 ms with 2,000 updates in it costs under 500 copies |
| A reproducer with a queue counted as silent, so every follower ran the blocks | Each finding restarts the wait for the next |
