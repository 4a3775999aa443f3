# When the cores are full

## The problem

`stall.toml` failed calls for 45 s of its warm-up, and `surge.toml` collapsed. Most failures were `no_connection`, so the suspect was that each slow update held a TLS connection of its own.

**That was a symptom.** With [updates on shared connections](tickets.md), two runs of `stall.toml` collapsed for good, where the old build beside them recovered after 80 s. The handshakes had been a limit on the updates under way.
The kernel's `schedstat` showed the cause. At 800 updates a second all eight cores were full, and compilers had over half of them. Each node's thread ran for 12% of the time, and waited for a core for 55 to 65%. From there:

1. A block passes a dozen times through nodes' threads, so it took a second, and frames went stale.
2. A leader asked one more follower every 50 to 200 ms to reproduce a late block. So all seven nodes compiled and ran every update.
3. A leader refuses only what it cannot run, so thousands of updates stayed under way, and kept the threads full.
4. Leaders were voted out, and clients turned to the voters, whose code for calls was cold.

## The rules

| Rule | Where |
|---|---|
| While a thread is full and the stable frame stays late, a node keeps only as many updates under way as commit in 0.4 s | `Window` |
| In a crowd, a leader's patience follows how long reproduction takes, up to 0.9 s in place of 0.15 | `Panel` |
| A node's thread and its log get a core first, and three times a usual share where the process may ask for that | `Urgency` |
| Nodes that one command starts on few cores have the fewest compilers, and the generator inlines less | `LocalCluster`, `bench.options` |

## The options

Each row is one run of `stall.toml` on eight cores of a Xeon, with other such runs beside it. The host took up to a fifth of the time in set C, so compare only within a set. Other work on voters landed before set D.

| Set | Change | First failures, s into the warm-up | Then |
|---|---|--:|---|
| A | Optimising compilers at nice 10 | 10 to 15 | Collapse |
| A | That, and no leads are shed | 10 to 15 | Collapse |
| A | No shedding, and one such compiler in each JVM, at nice 6 | 20 to 25 | Collapse |
| B | One such compiler, and the node's thread at nice -10 | 10 to 15 | Collapse. Updates' p99 was 0.2 s at first, but the voters' compilers then got only 0.6 cores |
| B | Nice -6, workers and lanes at -3, and `Tier3DelayOn=2` | 10 to 15 | A worse collapse |
| C | The window and the patience | 5 to 10 | Updates were refused, and pages served |
| C | Those, and blocks that may run for 50 ms in place of 15 | 0 to 5 | Collapse |
| C | The same, with one compiler at nice 4 | 0 to 5 | Updates were refused, and pages served |
| D | All the rules but the generator's flags | 20 to 25 | 33,000 updates were refused, and none after 50 s |
| D | The same, with the node's thread at nice 0 | 15 to 20 | 49,000 |

The window and the patience were not timed apart. Each has a scenario that fails without it. The losers were flags and one constant, so they have no commit.
The patience at first grew at any load, which made a quiet leader slow to repeat a lost block after a spell of slow links. It was confined to crowds after these runs and those below, and a slow follower's findings
now also restart the wait for blocks that have gone to others already.

In `surge.toml` on 24 cores of that Xeon, the 20 s of 126,000 pages a second were served at 3,700 a second with shared connections alone. With raised priorities and no turning to voters it was 19,000, with the rules 44,000,
and with the updates' workers at nice -5 too, 76,000. The machine's other load differed too much for that last step to count, and it would let service code outrank reads, so it was not kept.

## Measured

On a quiet AMD EPYC machine of 32 cores, at `ad6adf28`, with 12 groups of 7 and TLS. Every page was checked, and none was wrong. *Before* is `8d180057`.

| Target | Before | Now | |
|---|---|---|---|
| `stall.toml` fails no call, five times running | Two runs side by side failed calls from 5 s on, and 63% of updates were bad after the warm-up | Two side by side failed none. Of three side by side, two failed none, and one refused 21,000 updates over 15 s | Four of five |
| Its 99% of updates within 100 ms | | 95% in the two, and 86 to 91% in the three | Missed |
| `surge.toml` at 60,000 | 17% of pages in the rush, in an earlier run | 3 bad seconds as the load rose a hundredfold, and then all 126,000 pages a second. In the rush, 2,700 calls were refused, and 96% of updates and 91% of pages after a write were in time | Missed |
| `writes.toml` at 60,000, cut to 40 s | 98% of pages good, in an earlier run | No call failed after the first 5 s of the warm-up. Its only broken rule: 97.2% of pages after a write took under 30 ms, where 99% must | Missed |
| A new cluster at the peak misses its limits for at most 8 s | 9 bad seconds | 8 | Met by that count, in one run. Calls were refused in both of its first two spans of 5 s |

## What stands in the way

- **Compiling.** The voters' optimising compilers need about 90 s of CPU together, and a reader's 30. A new cluster has no sample to rehearse, and a quiet one never runs HTTP/2, gathering or refusals. The generator is as cold, and
  sent 35,000 to 60,000 calls too late in those first seconds.
- **A starved fill scatters the leads,** and they stay so under load. All seven voters then compile a leader's code.
- **The collector** took 2 to 4 of the voters' cores at 27,000 updates a second. A page after a write waits for the slowest group's seal.
- The window trades updates for fresh frames. Where blocks are slow whatever the load, it falls to 512, and refuses updates that a longer wait would have served.
