# A reader's first seconds

## The problem

When both readers of a busy cluster came back together, pages waited up to 8 s. All figures here are of one reader with TLS on two cores of a crowded
machine, under `wrk` with 256 connections, one run each. Warm, it served 25,000 to 40,000 pages a second.

| Thousands of pages in each second after it was ready | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | Slowest reply |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| With no rehearsal | 0 | 0 | 1 | 4 | 6 | 6 | 9 | 17 | 35 | 992 ms |
| After a rehearsal of the engine alone | 6 | 11 | 29 | 33 | 37 | | | | | 297 ms |
| Warm, where only the handshakes are new | 17 | 28 | 30 | | | | | | | 304 ms |

Warming takes about 7 s of the optimising compiler's time, spread over 1,500 methods. Until then a page runs in code that counts its own branches, and takes 1 ms. Those counters are
shared, so with the JVM held at that stage, three lanes served no more than one.

There were four faults.

- With every reader down, no node answered enough reads to have a sample, so nobody rehearsed. Voters now also sample what they turn away.
- A node opened its port after 6 s, in the middle of its fill or its rehearsal. The clients do not ask whether a node is ready.
- The rehearsal gave reads straight to the lanes, so HTTP and TLS stayed cold.
- A cold reader under load called in every lane, and those took the cores from two compiler threads. It now [keeps most of its lanes out](cold-starts.md).

## What a rehearsal must do

The compiler leaves out every branch that it has not seen taken, and throws the method away when one is. Our first rehearsal through sockets kept 24 connections open and
repeated 128 reads. `-Xlog:deoptimization` then named about 45 methods in the first 2 s of real traffic, from Netty's read loop to `ReadTask`. The causes were the first closed connection, the
first handshake, the first unknown head, the first queue of 64, and the first token, since samples have none. `RehearsalCaller` now does all of those, with up to 512 reads. About 25 methods were left, most of them
in the sort, in the collection of metrics, and in counters that had not yet met a second lane.

With two lanes in the rehearsal, the optimising compiler then worked for 0.6 s after the reader was ready, where it had worked for 2 s or more. That is one run, on a machine too crowded to compare rates.

On two crowded cores every rehearsal used its whole 10 s. So a cluster's only reader, killed under `bench` at 4,000 pages a second, served its pages again after about 23 s, against 15 and 19 s with no rehearsal.
What a rehearsal buys is that pages are refused or served elsewhere meanwhile, and do not wait at a cold reader.

## What did not help

| Tried | Result |
|---|---|
| A fifth of the optimising compiler's thresholds | Slower. It compiles more, and later |
| `Tier3DelayOn=1`, which keeps methods in cheaper code while the compiler is busy | No change |
| Six optimising threads in place of two | No quicker on two cores, where they take the lanes' time whenever code is compiled again. [They help on more cores](cold-starts.md) |
| Less inlining | Full after 6 s in place of 9, but [a warm page costs a sixth more](engine.md) |
| Fewer loop optimisations | Full after 7 s. Not kept, since its price for a warm page was lost in the noise |

## Ready means warm

A rolling restart still cost pages: a reader called itself ready after 10 s, warm or not, and the other was then stopped. These are single runs that restart only the
two readers, each on one crowded core, under 3,000 pages a second.

| Step | Bad seconds | Compiled methods discarded in the first second of real calls |
|---|--:|--:|
| Before, in `rolling-restart-fails-pages`, at the readers' turns | 13, until the run ended | |
| It rehearses for up to 40 s, and then takes a rising share of real calls before it is ready | 10 | 81 |
| The rehearsal also has updates' reads, fresh reads, traces and HTTP/2, and the compilers must rest for 1.5 s | 0 | 44 |

The 81 included the generated code of nearly every method and table, since each inlines two branches that only an update's read or a late feed takes. The 44 were
nearly all in HTTP and the chain's opening. Leaders send their updates' reads to one reader, so without the sample of those, the other would meet its first just as it got the whole load.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a restart wait for the ramp? | The port opens first, and `ready` follows | The next reader lingers after its signal: that needs a message between readers, and outlasts some supervisors' patience |
| How long is a sample kept? | Five minutes in memory and five more on disk, and never across a deployment | Until an erasure names a field: a row that a user deletes has no such event |
| With no other reader serving | It stops once it could carry the load, or after 10 s | To wait until warm: every second is then a bad one |
| A voter | It is not ready while it uses 70% of its cores in a busy cluster, for at most 30 s | To wait for its compilers: on many cores they work for minutes, and harm nobody |

Voters rehearse nothing. The follower that reproduces every block took over the leads with no bad second. The failures came when the next stop followed at once, and left
the leads to a node that was still compiling on its only core. At the peak no voter's turn had cost a bad second, and to run blocks again on five more followers would add
their compilers to a new cluster's worst minute.

| At `e4b84be3` or just after, once each, beside other work | Bad seconds | Before | Target |
|---|--:|--:|--:|
| `rolling-restart-fails-pages`. Its 80 s now end during the first reader's turn | 1 | 30 | 0, and the script allows 2 |
| A rolling restart at the peak, whose 135 s ended before the second reader's turn | 15 | 3, on idle cores | 0 |
| `cold-restart-under-load` | 54 | 50 | 20 |

At the peak, calls failed at a rollback's switch that met the first stop, at one voter's stop, in 20 s during which all pages were slow for no known reason, and when the first reader stopped. The other reader then
lacked connections and lanes for twice its load. No call failed as the first returned.

**A cold restart gained nothing.** On one crowded core a JVM takes 6 s to start, and the voters 8 s more to recover. Until a reader opens its port, the whole load then falls on those cold voters, which must
also fill the readers' stores. So readers have their rows only after about 23 s, and still need 25 s of compiling. It was not run at the peak.
