# The node's loop, and what a batch costs

Clients' sockets and reads have since left this loop for [lanes](lanes.md), and it is no longer paced.

## The problem

At the peak each node takes about 700 pages a second and exchanges a batch with each of a dozen peers in every turn.
The design's own measurements put a hand-over between threads at 5 to 60 µs of CPU, against a budget of 400 µs for a
page. So one thread owns the sockets and the replica, and the question was what a turn costs when it does nothing else.

## What was built

Netty's `ManualIoEventLoop`, driven by `Node.run`. A quiet node blocks in epoll. A busy one parks until the next
multiple of its pace and then polls once. Workers hand results back through the loop's task queue, which writes to the
eventfd only while the thread is inside epoll, so a parked node is not woken. Read buffers have a fixed size, because
Netty reads again whenever a read fills its buffer.

## Measured

A stand-in replica that only sends 300 bytes to each of 11 peers every 1.5 ms, on 12 processes over loopback, on a
shared 32-core virtual machine. One run each, after 25 s of warm-up.

| | The node's thread | For each batch sent and received |
|---|---|---|
| Plain TCP | 14% of a core | 19 µs |
| TLS 1.3, BoringSSL | 17% | 23 µs |

`strace` showed one `epoll_wait` and one sleep for each turn, and one `sendto` and one `recvfrom` for each batch. With
TLS, `perf` put 65% in the kernel, 20% in Java and 10% in BoringSSL. So a leaner pipeline could save a fifth at most,
and the number of batches is what matters.

## Jobs on the replica's thread

A block passed to a worker and back six times in a group of 7: four syncs, the leader's run and the reproducer's. Each passage costs two
wake-ups and a turn from cold caches, which is as much as a quick job. But a disk can stall, and service code can run for a second.

| Option | |
|---|---|
| Run jobs in line, and let an election deal with a stall | Not built. A stall of all disks would depose every leader, and an update could stop consensus |
| A watchdog that looks every 20 ms | Not built. It wakes as often as the jobs do, and every group's replies would wait out a leader's hiccup |
| **A second thread that sleeps on a kernel timer**, which is set for 4 ms before each job and cleared after it | Two system calls and no wake-up. [It gained](cheap-voters.md#a-second-round) 7% for syncs and 4% for updates |

If the timer fires, the second thread takes the replica and its sockets, and the first finishes the job as a worker would. Jobs go to the
workers until four in a row have taken under 3 ms, and whenever the replica's thread is over half busy, as on a hot leader or a starved machine.
Only Linux has the timer, so elsewhere they always do.

## An ahead-of-time cache, not made by the build

The same stand-in, until it listens (CPU is counted 1 s later). One run each.

| | Time | CPU | Private memory |
|---|---|---|---|
| Plain | 0.81 s | 1.65 s | 64 MB |
| Plain, with a JDK 25 AOT cache | 0.48 s | 1.23 s | 56 MB |
| TLS | 1.45 s | 3.64 s | 94 MB |
| TLS, with the cache | 0.71 s | 2.52 s | 84 MB |

Training and writing the cache took 7.7 s, which every build would pay to save under a second at each start. The JVM
also accepted the cache for jars with other modification times, so it cannot be relied on to notice a changed jar. The
experiment needed no code: it is `-XX:AOTCacheOutput` and then `-XX:AOTCache` in `STILLFRAME_JAVA_OPTS`.

It came back as `stillframe prepare`, which no build pays for, and whose files are named after the jars' checksums. A
real node under G1, alone in its group, one run each:

| | Ready after | CPU by then | CPU once Quillmarket is deployed |
|---|---|---|---|
| Plain | 0.86 s | 1.49 s | 3.13 s |
| The AOT cache | 0.42 s | 0.97 s | 2.18 s |
| The same, without its method profiles (kept) | 0.45 s | 0.84 s | 2.10 s |
| The same, with ASM compiled 20 times later | 0.56 s | 0.95 s | 2.23 s |
| A dynamic CDS archive | 0.62 s | 1.06 s | 2.88 s |

Over half of the last column is the two compilers, so loading an application once for a whole machine would be the next step.
