# Lanes, and code that cannot be stopped

## The problem

HTTP, reads and consensus shared one thread. So a reader could use one core, and one read that stayed inside the JDK for 8 s kept
`/v1/health` and heartbeats silent for as long. No list of prices is ever complete, so the remedy must not need one.

## Options

| Design | What a page pays | What a stall costs |
|---|---|---|
| I/O threads hand reads to a pool | Two changes of thread, which `node-loop.md` puts at 5 to 60 µs each | One worker |
| Each thread owns its sockets, and that is all | Nothing | Every connection of that thread |
| The same, and the sockets pass to a new thread (**kept**) | One compare-and-set | About 150 ms for that thread's clients |

Only the last was built. Netty's `ManualIoEventLoop` takes its owner once, but its epoll and NIO handlers allow a change of thread, so
`PolledLoop` is a small loop of our own around them. A lane runs service code only outside Netty's call stack, between two writes of
one reference, and meanwhile touches nothing of the lane's. The watchdog takes the lane by winning that reference.

- **The watchdog has no thread.** It rides on the replica's turns, so an idle lane wakes nobody.
- **It counts processor time.** By the wall clock, every crowded or paused machine would replace its threads.
- **A relieved read goes on.** A cold JVM can spend 100 ms loading classes, and that read should still be answered.
- **A runaway's refusal is `over_budget`.** `deadline` would send a client to stall the next node.
- **A restart is an `execv`.** Exiting would leave a node that was started by hand dead.

## One way in

Clients' reads and relayed ones each had their own shedding, list of stalls and verdict, and only the second was in `core`. They disagreed.
Relayed reads had no limit for one method, so a voter could stall a reader until it restarted. Both verdicts used the wall clock, and one
blamed every call of a method for three stuck ones.

| Option | Why not |
|---|---|
| Mend both lists | They had already drifted apart once, and the simulator would still see only one |
| Send clients' reads through the replica's thread too | Two changes of thread for each page |
| An `Intake` in `core` for each lane, which outlives a stalled thread (**kept**) | |

The compare-and-set now brackets one step, not a turn, so the queue can stay with the lane's thread and still pass whole to the next. The
replica's thread no longer times or re-gives work. The simulator prices a step (`Processor.priceSteps`), so stalls and shedding have scenarios.

- **`over_budget` takes processor time that the same call has used**: three quarters of its deadline, so that a runaway on an idle core is
  blamed in time, and at least 750 ms, so that a short deadline on a cold JVM is not.
- **Refusing on arrival alone was not enough.** A burst of 4,000 reads on a lane that had just become slow was let in whole, since the estimate
  knew only the old pace. So a read is also dropped at the head of the queue if it has waited a quarter longer than allowed.
- **An update under which one node has died runs again.** Refusing it protected the majority from a call that ends processes, but leaders are
  killed far more often than that. It waits 2 s, so that a restarted node is back before the second try, and a second death refuses it.

## Scaling

Timelines of `examples/feed` with `wrk` over TLS, for 3 s each, on a quiet virtual machine with 32 AMD EPYC cores. One run.

| Connections | 1 | 6 | 8 | 64 | 256 | 64 again |
|---|--:|--:|--:|--:|--:|--:|
| A reader on 1 core | 3,069 | 6,353 | 5,880 | 5,898 | 5,192 | 6,408 |
| On 8 cores | 2,854 | 15,655 | 21,907 | 41,120 | 39,515 | 48,110 |

## What HTTP costs, and what did not help

With an engine that answers 6 KB at once, a lane took 36 to 44 µs a request at 10,000 a second over plain TCP, and 53 to 65 with TLS, on a
busy machine. Saturated, it took 14 to 26 and 21 to 30. Three quarters of the profile was the kernel, and a quarter of the whole was waking the
client. Netty's parser was 2%, AES 1% and the routes, with the hash of the key, under 1%.

`ClientTls` calls BoringSSL without Netty's `SslHandler`. We hoped for speed, and measured none (61 µs against 53, within that machine's noise). It stays
because the handler closes both ways on a client's `close_notify`, which lost the replies of committed updates.

We expected cold caches to explain why a page costs more behind HTTP than in a loop. One reader with two lanes, at 7,400 pages a second, had
its settings changed every 3.5 s, five times each:

| Lanes | µs a page | Pages for each wake-up |
|---|---|---|
| As Linux places them (**kept**) | 176 to 188 | 3 to 4 |
| Each tied to a core | 180 to 195 | 3 to 5 |
| Tied, and sleeping 0.3 ms before each wait | 189 to 196 | 4 to 5 |
| Not tied, and sleeping 1 ms | 166 to 186 | 9 to 11 |

A millisecond of delay bought 4% at most, so at that cost of a page a read waited for nothing.

## Few lanes, and fewer wake-ups

On separate machines a reader's lanes were switched in about once a page, and four lanes set by hand beat the default by 27%. A wake-up here costs
about 20 µs, in the kernel and in cold caches, and it counts for more as pages get cheaper.

| Way to keep lanes busy | |
|---|---|
| Give new connections to the first lanes | A pool opens its connections long before the load that it will put on them |
| One thread polls several lanes | A lane's watchdog, intake and epoll all assume a thread of their own |
| Each lane gives load to the idlest | It cannot even out two full lanes, so clients that never pause would wait unequally |
| Number the connections, and deal them over the lanes in use (**kept**) | With all lanes in use it is the old placement |

A connection moves after a reply, once it has no request under way, so nothing in flight changes threads. One that always has a request in its pipeline
never left at first. It is now not read until it has arrived. The price is that a stalled read holds up a larger share of a lightly loaded node's clients, for its 150 ms.

These are of one warm reader with TLS, on two cores of a crowded virtual machine, under anonymous product, search and seller pages at random times from a pool
of 64 connections. Its settings changed every 0.4 s, ten times each. Ratios are medians within a round, and the generator checked only each status.

| Lanes in use, and their pace | At 4,000 pages a second: CPU, and switches a page | At 6,000, on a later engine |
|---|---|---|
| Four | 1.22; 0.79 | 1.27; 0.69 |
| One | 1 (125 µs); 0.43 | 1 (122 µs); 0.21 |
| One, polling every 1 ms | 0.96; 0.19 | 0.91; 0.10 |
| One, paced by `Batching` (**kept**) | | 0.95; 0.14 |
| Lost: one, polling every 0.5 ms | 1.09; 0.37. It often slept twice for a batch of two | |
| Lost: one, waiting with no timer | 1.06; 0.41 | |

A fixed pace would cap six clients that wait for each reply at 6,000 calls a second, where they get 55,000. So `Batching` holds up at most an eighth of the
connections in use, and waits only for four requests or more.

### What is left

These are shares of a lane in a profile on separate machines, at 147 µs a page, before the last two rows were changed.

| Part | Share | |
|---|--:|---|
| The kernel's send and receive | 10% | One of each for a page. io_uring would save only their entries, about 1.5%, and Netty's cannot pass to another thread. Not built |
| Waiting and waking | 5.4% | Above |
| BoringSSL | 5% | AES is 0.6 of it. The rest is its books and a copy |
| Netty's parser; the pipeline; routes and the key's hash | 2.4%; 1.3%; 1.4% | Heads differ by token, length and deadline, so to keep parsed ones takes a second parser. To skip parsing altogether saved 1.7 µs on a full lane. [Built later](#known-heads) |
| Taking four buffers from the pool | 2.2% | `HotBuffers` lends the same few again. In local readers' profiles that went from 0.8 to 1.1 times the parser's share to 0.2. In the hot loop of `bench stages` it gains nothing |
| Jackson's generator for the heights and the token | 2.5% | They are written like the result now |

In `bench stages` a full lane takes 3.9 to 5 µs on the way in, where a bare socket and AES take 0.9 to 1.1, and 6.8 to 7.6 on the way out, against 6.4 to 6.7.

### Other workloads

One reader of two lanes with TLS, 0.2.0 and this release in turn, on the same crowded machine. `wrk` ran twice for 2 s, and each client made 200 or 300
calls one at a time.

| | `wrk`, 6 connections: µs of CPU | 64 connections | Java client: median µs | TypeScript client |
|---|---|---|---|---|
| `probe`, one row | 21, 24 → 22, 23 | 22, 26 → 23, 23 | 490 → 477 | 663 → 678 |
| `feed`, a timeline of 31 scans | 130, 132 → 96, 97 | 111, 132 → 111, 112 | 1,023 → 1,023 | 594 → 590 |
| `documents`, 100 rows under string keys | | 82, 92 → 65, 92 | 658 → 642 | 607 → 581 |
| `probe`, a value of 90 KB, on 8 connections | 656, 791 → 502, 532 | | 7,506 → 7,143 | 2,295 → 2,064 |

The large value was furthest from its limit, and [measuring its text](codecs.md#long-text-and-what-did-not-help) has been mended since.

Busy clients now [share connections](shared-connections.md).

## Known heads

Once pages are compiled, the way in and out is half of a reader's work. These are µs a page in profiles of 0.3.0's lanes, with TLS, on two cores of a crowded machine.

| Part | Full, under `wrk` | At 10,000 pages and 1,000 updates a second |
|---|--:|--:|
| The kernel's send. Over half of it is the client's receipt and wake-up, which loopback charges to the sender | 9.2 | 14.7 |
| Its receive, its waits, and waking other threads | 2.6 | 8.5 |
| BoringSSL | 2.7 | 5.4 |
| Netty's parser and the routes | 2.0 | 4.4 |
| Netty's channels, the intake, the reply and the rest | 4.3 | 11.6 |

So the kernel is the larger part, and sockets of our own would save at most the 2 µs of Netty's channels, for a second transport to keep. They were not built.

`KnownHeads` needs no second parser. It takes the five values that vary out of a head, and looks the other bytes up among those that the parser and the router have accepted. Anything else goes to
the parser, so it refuses nothing. A test reads damaged streams both ways. It found at once that our first version lost a token whose colon had no space after it.

These settings took turns every 60 ms in one warm reader, for 12 s under `wrk` and 20 s under `bench`, which checked every page. One run.

| µs of a lane's CPU for a page | Full | At 6,000 pages a second |
|---|--:|--:|
| As before | 59.9 | 97.1 |
| Known heads (**kept**) | 57.0 | 95.3 |
| And up to 16 replies are sealed before any is sent (**kept**) | 56.1 | 95.0, 96.5 |
| And a lane gathers requests for 2 ms, not 1 (**kept** below 16 requests a millisecond) | | 89.8, 94.2 |

In a rougher run, 4 ms saved another tenth. It would triple a page's median, and was not kept. Half-idle readers also ran two lanes where one would do, since any 20 ms in which a lane was full
called in another for a second. That now takes 40 ms, and lanes are filled to 80%. Those two changes were not timed by themselves.

## Lanes that come and go

On six readers of 8 cores at 150,000 pages a second, the lanes in use swung between 3 and 8, and up to 6,500 connections moved each second. Reading the rules showed three causes. The changes were not timed by themselves.

- Any one lane that was full for 40 ms called in others, also when it had only lost its core. Now all lanes in use must be full.
- A connection's lane was its number modulo the count, so each change moved nearly all. Past the first 256, a consistent hash now moves only the new lane's share.
- Eight lanes with 3,000 calls a second each were too thin to gather requests, so they paid for a wake-up on most. One of several lanes now gathers from 2,000.

## Where a half-idle reader's time goes

A page cost a real reader over three times what the engine takes in a loop, and we expected the rest to lie outside the engine. This is a profile of `7c2b64b7` with the kernel's stacks, under `bench` with TLS at 10,000 pages
and 1,000 updates a second. It ran on four crowded cores, where the reader refused about a sixth of the pages, so the figures are for each page offered.

| Part | µs |
|---|--:|
| The engine, with JSON and tokens | 83 |
| The kernel's send. Loopback adds the client's receipt, which is 11 of it | 23 |
| The kernel's receive, and epoll | 8 |
| BoringSSL, both ways | 7 |
| Netty, heads, routes and replies | 10 |
| Parsing updates and passing them on | 3 |
| The replica's thread | 9 |
| The collector | 1 |

So the engine is over half, and the kernel a fifth. Our own way in and out is under a tenth. [Other collectors and less inlining](cold-starts.md#less-to-compile) changed a paced page by 4% or less.

## Updates straight to leaders

An update that enters by a reader costs it HTTP, TLS, two changes of thread and a forward. We had the generator send updates to the leader in every other 2 s of one run, at 5,000 pages and 500 updates a
second, with TLS, on a crowded machine. One shared node led all three groups, which is the best case, since its lane got every update.

| µs of CPU for each page | The reader's lanes | Its replica's thread | The voter's lane | Its node's thread | Together |
|---|--:|--:|--:|--:|--:|
| Through the reader (**kept**) | 118.8 | 15.0 | Under 2 | 55.4 | 189 to 191 |
| Straight to the leader | 110.4 | 8.9 | 15.2 | 58.8 | 193 |

The reader saves a tenth, and the voter pays as much, since its lane wakes for each update with cold caches. With no change between the turns, the sums differed by 1%. So the clients were not taught leaders.

## Libraries for metrics and logs

Prometheus's own histogram replaced ours. To collect one waits for lanes that are recording, so the thread for reports does it. `LineLogger` stays. Logback took
310 ms of CPU to write its first line, against 41 to 59, which every node and command would pay, and it has no encoder that escapes `key=value` pairs.

## Overload

A lane refuses a read on arrival if the reads before it, at their recent cost, would take too long. The age of the oldest read alone is a late
signal: at five times the load, reads that are let in while it is 100 ms wait for 500.

One lane at `574d63b`, whose limit was about 6,000 pages a second, under `bench`:

| Offered | Answered within 300 ms | Refused |
|--:|--:|--:|
| 5,100 | 5,108 | 0 |
| 15,300 | 5,513 | 9,783 |
| 30,000 | **426** | 25,971 |

From the second row a refusal costs about 15 µs. With 1,024 connections of `wrk`, nearly every reply was a refusal too. Each poll handled all
that had come, and half a millisecond of reads followed, so clients that never pause set the lane's priorities. Since "Keep most of a lane for reads
under a flood of refusals" (`4841d5e`), reads run for four times as long as the last poll took, up to 30 ms.

On a busier machine, where a page took about 165 µs, the same lane then gave:

| Offered | Answered within 300 ms | Refused |
|--:|--:|--:|
| 12,800 | 5,422 | 7,405 |
| 28,000 | 3,114 | 24,218 |

That is 78% of what the refusals leave time for. Under `wrk` it answered 7,900 timelines a second on 1,024 connections, against 5,100 to 9,700 on 64.
On 3,000 connections that never pause it answered only 2,900, their handshakes included. Longer turns would mend that, and make the admitted reads late.

## Ready means fast

A reader that restarts under load meets its share with interpreted code. A slow start by weight would need every client and proxy to take part. So the
node asks its peers for a sample of their reads, and runs them before it is ready. A quiet cluster has no samples, and loses no time. On a new
cluster every reader is cold at once, and nothing helps but a gentle start.

[A reader's first seconds](rehearsal.md) has the measurements.

## Restarts in turn

An independent check sent one endless call as reads and as an update. Thirty seconds later two replicas of three, and both readers, restarted within 3 s of each
other. So nodes now take turns by the cluster clock, which needs no new message, and look at the console's survey before they go.
With one thread stuck on each of three real replicas, they then restarted 14 to 16 s apart, and each listened again after about a second.
