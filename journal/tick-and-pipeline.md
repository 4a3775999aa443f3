# The tick, and a hot leader's pipeline

Shared nodes have since got [a tick that follows their load](load-and-tick.md).

Every figure is from four cores of AMD EPYC on a busy, shared machine, with TLS, a node for each replica, one reader apart, and every answer checked.

## The curve

Three groups of 3 played `updates.toml --scale 0.01 --rate 10000`, which is 1,000 updates a second, after 50 s of warm-up. These are single runs, from before the changes below.

| Interval | Voters' µs an update | A login's median, ms | A checkout's |
|---|--:|--:|--:|
| 5 ms | 2,190 | 8.2 | 14.5 |
| 10 ms | 1,300 | 12.7 | 18.0 |
| 20 ms | 1,164 | 21.1 | 34.6 |

So a dense crowd now gets 10 ms: the step from 20 buys 40% of the wait, and the step to 5 costs two thirds more CPU. The 20 ms run spent 70 µs an update more on compiling
than the 10 ms run, so their true gap is wider than it looks. Where blocks take over 10 ms to commit, the cluster goes back to 20 ms for 15 s. That one measurement stands for both
busy machines and slow links. Runs with a delay on the links were made only while the machine's load was over 100, and show nothing.

An extra block for checkouts was not built. With blocks that commit within a tick, it could save at most the rest of that tick.

## The pipeline

A group of 3 played `logins.toml --scale 0.3 --rate 20000`, twice with each build. The four cores were about full, so the runs show costs, and neither capacity nor latency.

| µs of CPU a login | Before | After |
|---|--:|--:|
| The leader's service thread, which is the serial part | 18.6, 17.0 | 9.3, 9.4 |
| Its hashing thread | | 6.9, 6.9 |
| Its replica's thread | 9.6, 8.3 | 7.3, 7.3 |
| The reproducer's service thread | 17.5, 13.4 | 4.5, 5.6 |
| All three voters | 84, 67 | 68, 66 |

By its busiest thread, a leader could now take about 100,000 a second, in place of 55,000. That has not been run.

| Rule | Kept by |
|---|---|
| A closed block never changes, so two threads may read it | `BlockRun` throws on a later item |
| Blocks are hashed in order, and none begins behind more than one that is unhashed | `Pipeline.tip` throws otherwise |
| A block is hashed on the very state that it ran on | `BlockRun.finish` compares the height, stamp and tally. The reproducer's digest has the last word |
| A follower's run ahead counts only once the block before has proved to be the leader's | `Reproducer` |

Nothing leaves a leader before its block is hashed, reproduced and logged, so a crash between any two steps loses only work.

| Not built | Why |
|---|---|
| A root each second | Hashing the tree was 11% of a hot leader, and is no longer serial. Two thirds of that is leaves, which keys this scattered would hardly share. Feeds, fills and checkpoints would all need heights with a root |
| Seeking rows ahead | It is 6% of the leader, and a fifth of the serial part. An update's keys are known only once it runs |

## Bookkeeping at an ordinary rate

At 400 updates a second in a group of 7, the profile is flat. The leader spends 18% on running and hashing updates, 9% on sending, 8% in `epoll` and 8% on its log. A follower that
does not reproduce spends 21% on its log, and 15% on receiving. The cost is that of each block's round, and this work has not lowered it. A hash of the written keys now spares most reads a
search of the block's writes, but that was not timed by itself.

## On a quiet machine of 32 cores

0.3.0 and `2d18a29c` ran in turn, three times each. Neither passed, so 80,000 logins a second at a p99 of 100 ms is missed.

    ./stillframe bench workloads/logins.toml --groups 1 --replicas 3 --readers 4 --readers-apart --tls --scale 0.3 --heap-mb 8192 --warmup 35 --seconds 15 --rate 80000

| | Logins served a second | Median, ms | The group's cores |
|---|--:|--:|--:|
| 0.3.0 | 42,952, 57,793, 62,405 | 1,163, 983, 514 | 2.9 to 3.0 |
| `2d18a29c` | 70,645, 80,053, 80,081 | 209, 324, 69 | 4.0 to 4.1 |

On 6 groups of 3 a login's median fell from 21 to 12 ms, for half as much CPU again in the voters. On 12 groups of 7 on shared nodes it is 28 ms, so the tick
has probably fallen back to 20 ms there. [Performance](earlier-figures.md#on-one-machine) has both. The tick's part of that cost was not timed apart from the timekeepers'.
