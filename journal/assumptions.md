# What the code assumes of others

Read against the source of Temurin 25 and Node.js 20.20, and of Netty 4.2.7, since no source of 4.2.21 was at hand. The
tests run on 4.2.21. Each fix has a test.

## Wrong, and fixed

| Assumed | Found in | What is so |
|---|---|---|
| Syncing a file at a start makes what can be read from it durable | Rebello et al., "Can Applications Recover from fsync Failures?" (abstract) | ext4, XFS and Btrfs mark pages clean when a sync fails. The last segment is now written again. Tested with a model of that, not a failing device |
| Turning `autoRead` off holds requests back | Netty's `ByteToMessageDecoder`, `epollRdHupReady` | All that was read is parsed, and after a half close all that is left is read. A connection now queues requests itself |
| `autoRead` can be turned on again at any time | A test, on epoll | After a half close it throws, and the replies still owed were dropped |
| A header that the JDK's client accepts is sent as it is | `Utils.isValidValue`, `Http1Request` | It accepts Latin-1 and writes ASCII. The keys `josé` and `josè` were one, and the second update did not run |
| Node trusts only the `ca` that it is given | `internal/tls/secure-context` | An empty one means the public roots |
| `JSON.stringify` keeps a value or throws | A test | It writes `{}` for a `Map` or a `Set`, and `null` for `NaN` |
| A changed file has a changed time | A test | Not after a copy that keeps times, or two writes in one tick |
| Arguments reach `main` as typed | A run under `LC_ALL=C` | Bytes above 127 become U+FFFD, which `call` stored |
| What `InetAddress` or DNS takes for a host, `URI` does | Runs of `init`, and a test | Not `10.0.0`, `db.1` or `a..b` |

## Right

| Assumed | Checked against |
|---|---|
| `ATOMIC_MOVE` is one `rename`, and never a copy | `UnixFileSystem` |
| A `FileLock` that nobody refers to is not released | `FileLockTable` |
| Every file that must last is synced before it takes its name, and its folder after; short reads and writes are continued | Our own log, vote, checkpoint, roster, key, cluster and backup code |
| The JDK's client repeats a POST only if it never connected | `MultiExchange` |
| BoringSSL checks a peer's host name | `ReferenceCountedOpenSslClientContext`, and two nodes with swapped certificates, which refused each other |
| A stalled handshake ends | `SslHandler`: after 10 s |
| A body that is cut short is never taken for whole, and chunks override a length | `HttpObjectDecoder` |
| Running out of descriptors does not spin the loop | `ServerBootstrap`: it stops accepting for 1 s |

## A second reading

Of `server`, `cluster`, both clients, and the core's log, checkpoints, backups and links, against Temurin 25, Node.js 20.20, and
the transport and HTTP sources of Netty 4.2.21. No source of its buffers, TLS or epoll was at hand.

| Assumed, and wrong | Found by | What is so |
|---|---|---|
| What waits for a socket is bounded by the heap's share for it | A flood, and `Bits.reserveMemory` | Each idle link took one more batch. Those are direct memory, which is capped at the heap's size, and a node halted there. See [the links' buffers](memory-limits.md#the-links-buffers) |
| A result within `value_bytes` has JSON of about that size | Runs | A record of defaults is one byte, and Jackson sets no limit on output. One read of 145 MB ended a node of 256 MiB. One update of 85 MB halted two nodes of 4 GiB, since no link could carry its reply |
| Node checks a certificate against the `ca` that it is given | A test | Not under `NODE_TLS_REJECT_UNAUTHORIZED=0`, unless `rejectUnauthorized` is set |
| A regular expression can match a string of any length | A test | V8 keeps a frame for each repeat of a group, and overflowed between 2.1 and 4 million escapes. That takes a raised `value_bytes` |

| Assumed, and right | Checked against |
|---|---|
| A failed write on a void promise reaches `exceptionCaught` | `VoidChannelPromise` |
| Equal water marks make a link full and free at one size, and `bytesBeforeUnwritable` gives its backlog, less one | `ChannelOutboundBuffer` |
| `run(0)` would block for ever, and the loop never passes 0. A task that throws is only logged, so the replica's are wrapped | `ManualIoEventLoop` |
| A 401 reaches the Java client as a response | `AuthenticationFilter` |
| The Java client drops an idle connection (30 s) long before a node does, and checks the host name | `HttpClientImpl`, `AbstractAsyncSSLConnection` |
| A request's own timeout ends with the answer's head, so both Java clients time the whole exchange themselves | `MultiExchange` |

The log assumes that a torn write spares the synced bytes beside it. A disk that breaks this looks like one that was rolled
back, which the rule for returning replicas covers.

## Floods

One run each, on 8 cores of a busy machine, with one group of 3 and heaps of 256 MiB. One connection pipelines reads of
400 calls for 8 s, while another client makes one small read at a time.

| | The other client's reads | p50, p99 | The flood's reads: answered, failed |
|---|---|---|---|
| Up to 1,024 at once (`e6bc0b3`) | 50, and 2 failed | 53, 1,044 ms | 4,555, 9,737 |
| 16 at once | 242 | 17, 78 ms | 7,413, 0 |

The price is one connection's own rate: of reads of 20 calls it got 41,536 answers, against 116,200.

For 12 s, 48 connections send updates of 1 MB. Three runs each, in turn, at a load average near 85.

| Heap | A large body is refused | Large updates done | Small reads done | Elections |
|---|---|---|---|---|
| 256 MiB | After it is parsed | 199, 149, 150 | 71, 30, 37 | 0, 0, 0 |
| 256 MiB | Before it is read | 247, 174, 203 | 160, 104, 123 | 0, 0, 0 |
| 128 MiB | After it is parsed | 22, 22, 16 | 3, 6, 5 | 3, 1, 4 |
| 128 MiB | Before it is read | 73, 74, 53 | 28, 24, 41 | 1, 0, 2 |

Small updates still wait 1 to 4 s at worst under such a flood, so the manual keeps its warning.

## Left as it is

- **An upgrade cannot remove a service.** Only a [rollback](service-api.md#rolling-back) can. An empty class does the job.
- **The TypeScript client rounds a `BigDecimal`.** To return text instead would break programs that expect a number.
- **The demo's page server** does not time an answer's body. It serves only the demo's own pages, on loopback.
