# Shared connections, and reads that gather

## The problem

At the full peak a reader's lanes spent 26% of its CPU on the way in and out: a receive, a send and two TLS records for each page, on up to 2,800 connections. Lanes gathered requests for 1 to
2 ms by sleeping, so updates waited too, and a longer sleep would have cost logins their 10 ms.

## The protocol

| Option | |
|---|---|
| Pipelining in HTTP/1.1 | One slow read holds up the rest |
| A batch call, or tagged replies in HTTP/1.1 | Not built. It could save at most the 2.5% that reading HTTP/2's frames and heads takes, and only our clients would speak it |
| Netty's whole codec of HTTP/2 | Not built for nodes. It writes four buffers for each reply, and keeps its own streams, limits and shutdown beside ours. The generator and the peers' page server use it, which tests our side against another |
| Netty's frame reader and HPACK decoder, with our own streams and writer (**kept**) | Replies are copied once, into buffers of 31 KB |

`HttpConnection` has the rules that both versions share: routing, tickets, the budget, shedding, stalls, drains and moves. A stream counts as a connection with one request, so it does not wait behind 16 others as a
pipelined request does. A proxy puts many clients on one connection, and their long polls would hold up each other's calls.

## Who waits for a gathering

A lane no longer sleeps for these reads. It takes a busy shared connection out of its epoll for up to 4 ms, and serves all else meanwhile. The clients give updates shared connections of their own. A connection that has carried an update in the last 2 s is never paused.

Callers that wait for each reply are slowed by any delay, and nothing in a request says whether its caller is one.

| Guard | |
|---|---|
| Hold up at most a quarter of the most calls lately under way | Too shy on a quiet machine, where no hiccup raises that number. Pages' median was only 2.3 ms |
| At most half | 64 Java callers that never pause fell from 32,000 reads a second to 15,000. Each new call just misses a batch, and so waits for all of the next |
| Half, and the lane tries the opposite for 40 ms in every 400 and compares the rates (**kept**) | 32, 64 and 128 such callers got 13,000 to 18,000, 19,000 to 22,000 and 39,000. On connections of their own, in another run, they got 24,000 to 31,000, 32,000 and 38,000 |
| Notice that requests have dried up | Not built. It misses a client that is itself slow |

Once its trials agree that the callers do not wait, a lane now [makes one in 1.6 s](readers-cost.md).

## One connection, many lanes

A client with 16 dear reads under way used 16 lanes, and would now use one. So a lane passes a shared connection's read to the shortest queue in use, once its own holds more than a gathering's work. A connection still moves only at rest.

## What each change gains

The peak at scale 0.1 on 12 groups of 7 and two readers, with TLS, on 32 cores of a busy Xeon. Each row is one run of 10 s, with every page checked. The first three took turns on one cluster.

| | Readers' cores | µs a page, all nodes | Pages' median and p99, ms |
|---|--:|--:|--:|
| Shared, holding up a quarter, on a new cluster | 4.42 | 120 | 5.5, 26.8 |
| One call to a connection (`--unshared`) | 5.16 | 141 | 2.5, 12.8 |
| Shared again | 4.27 | 121 | 5.0, 17.7 |
| Holding up half, with even readers, on another new cluster | 4.20 | 125 | 4.3, 15.1 |
| With the trials too, while other jobs ran | 4.51 | 133 | 4.9, 23.2 |

So sharing and gathering together leave a reader **0.83 to 0.86** of its cost. In the profiles, a lane's time outside the engine fell from 0.40 of the engine's to 0.32.

They were not told apart cleanly. An old and a new reader served one load side by side on five crowded cores, which overloaded both. The new one's lane took 0.97 and 1.00 of the old one's time with no gathering,
0.89 to 1.03 with 3 ms, 0.90 and 0.96 with 4 ms, and 0.88 and 0.90 with 6 ms. The old one gathers for up to 2 ms, so sharing alone about equals that. Passing reads between lanes in bulk was not timed by itself.

A lone read by the Java client took 109 to 124 µs, and 109 to 115 by the client before. The Valkey peer's page server gained nothing in one small run: 190 µs a page shared, and 176 unshared, at 9,000 a second.
So compare with the better of its two.

## Why one reader had three quarters of the load

That was not meant, and was the generator's doing. It sent each page to the less busy of two readers drawn at random, which gives the quicker one three quarters. The busier reader has more lanes and fills its batches sooner, so
it stayed the quicker. The clients take readers in turn, and now the generator does too unless one has over twice as many under way. The readers then served 231,000 and 238,000 pages, where they had served 117,000 and 355,000. In the last, disturbed run they served 187,000 and 290,000, which was not traced.

## What failed

- **A paced node thread on readers was not kept.** With 2,000 updates a second on each of two readers, one round a millisecond cut its wake-ups from 2,300 a second to 820. It took 0.101 cores against 0.103, the mean of three
  turns of 4 s each on crowded cores. Its waiting is about 1% of a reader's profile at the peak, and every update would wait twice.
- **The Java client's first shared connection carried 2,300 reads a second,** where its own connections carried 37,000. HttpCore's HPACK encoder grows a buffer with every header unless its charset is ASCII. No test of answers could show that.
- **Sharing from 8 reads at once** cost 8 and 16 Java callers that never pause about a quarter of their rate, in changes of thread inside the client. The clients now share from 32.
- **A client opened a further connection only once the last was full,** and one a second. A slow node then got a TLS handshake for each further read.

## What stands in the way

These are shares of a reader's CPU at the peak, with shared connections.

| Part | Share | |
|---|--:|---|
| The engine and JSON | 70% | |
| TLS and the kernel, for replies | 7.4% | Mostly by the byte now. A reply is copied three times before the kernel has it |
| TLS and the kernel, for requests | 2.3% | The clients do not gather, so most requests have a record of their own |
| HTTP/2's frames and heads, both ways | 4.3% | |
| Updates on the lanes, and the node's thread | About 9% | That was with a connection for each update. They [now share](tickets.md) |

## Callers that queued for a lock

32 to 64 Java callers that never pause, with trivial reads, were a third slower than on connections of their own (bug 2620). The reading thread woke each caller while it held the connection's lock, and the caller's
first step took that lock again. Now replies are delivered outside it, and a call that has ended takes none. On four crowded cores, with the clients run in turn against one node:

| Reads a second, in spans of 3 s | 32 callers | 64 |
|---|--:|--:|
| 0.5.0, on connections of their own | 27,800 | 24,900, 30,000, 30,100 |
| Shared, before | 16,900 | 16,900, 16,900, 19,800 |
| Shared, now, in two runs | 24,700, 26,300 | 14,100, 18,000, 26,400; 31,200, 30,100, 19,500 |

Other programs took a changing part of those cores, so this shows only that the gap is now within the noise.
