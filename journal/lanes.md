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
one counter, and meanwhile touches nothing of the lane's. The watchdog takes the lane by winning that counter.

- **The watchdog has no thread.** It rides on the replica's turns, so an idle lane wakes nobody.
- **It counts processor time.** By the wall clock, every crowded or paused machine would replace its threads.
- **A relieved read goes on.** A cold JVM can spend 100 ms loading classes, and that read should still be answered.
- **The refusal is `over_budget`.** `deadline` would send a client to stall the next node.
- **A restart is an `execv`.** Exiting would leave a node that was started by hand dead.

## Scaling

Timelines of `examples/feed` with `wrk` over TLS, for 3 s each, on a quiet virtual machine with 32 AMD EPYC cores. One run.

| Connections | 1 | 6 | 8 | 64 | 256 | 64 again |
|---|--:|--:|--:|--:|--:|--:|
| A reader on 1 core | 3,069 | 6,353 | 5,880 | 5,898 | 5,192 | 6,408 |
| On 8 cores | 2,854 | 15,655 | 21,907 | 41,120 | 39,515 | 48,110 |

## What HTTP costs, and what did not help

With an engine that answers 6 KB at once, a lane took 36 to 44 µs a request at 10,000 a second over plain TCP, and 53 to 65 with TLS, on a
busy machine. Saturated, it took 14 to 26 and 21 to 30. Three quarters of the profile was the kernel, and a quarter of the whole was waking the
client. Netty's parser was 2%, AES 1% and the routes, with the hash of the key, under 1%. So we kept the parser, and cache no keys.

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

A millisecond of delay buys 4% at most, so a read waits for nothing.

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

Its gain is not yet shown. On a crowded machine, a restarted reader of two lanes that was given 3,000 pages a second answered 98.6% of the first 10 s
within 30 ms after a rehearsal, and 98.1% without, and refused none either way. A second pair was lost in noise. It was built for a reader that
takes 10,000 or more, and should go if it does not pay there.

## Restarts in turn

An independent check sent one endless call as reads and as an update. Thirty seconds later two replicas of three, and both readers, restarted within 3 s of each
other. So nodes now take turns by the cluster clock, which needs no new message, and look at the console's survey before they go.
With one thread stuck on each of three real replicas, they then restarted 14 to 16 s apart, and each listened again after about a second.
