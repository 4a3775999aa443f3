# Checking every page without slowing the load

The benchmark must check 60,000 pages a second, of 6 KB each, and may share its machine with the cluster. A run of
`peak.toml` is 9 million pages, or 54 GB: too much to parse on the side, and too much to keep.

## Keep a hash, and render afterwards

An answer ends with its heights, frame and token, so the generator reads those backward from the end and hashes the
rest. After the load the model writes out the one right page and compares hashes. That takes 17 µs a page on one thread
(scale 1, the page mix of `peak.toml`, no updated rows), or about 150 CPU-seconds for a run, spread over all cores.

The price is that the application's JSON must be exactly as documented, and that a wrong page is known only by its hash.
So about 10,000 pages are kept whole, which is enough to show the difference when a mistake is systematic. Parsing
during the load was not built.

A later run goes on from the logs of the last. Blocks that have left the nodes' logs meanwhile may have held updates, which would make right pages
seem wrong. So the run is refused, unless `--trust-gaps` says that they were empty.

## What the generator costs

Measured against a stub that answers with a fixed 6 KB page after 4 ms, on 84 loopback ports, at 69,000 requests a
second. The machine (32 cores of AMD EPYC) was busy with other work, at a load average of 50 to 100, so the CPU figures
are rough and lateness varied too much to compare.

| Variant | Cores |
|---|---|
| 6 threads, G1 | 4.0 |
| 6 threads, ZGC | 4.3 |
| 6 threads, ZGC, sleeping 0.5 ms between turns instead of waking for each response | 4.0 |
| 4 threads, the same | 3.4 |
| 4 threads, sleeping 1 ms | 3.4 |

Over half of it is in the kernel, and the stub itself took 2.6 cores. Sleeping saved 6% and added 0.6 ms to the median,
so that trial was dropped without being committed. G1 paused for 15 to 50 ms every 5 s, which lands in the p99 that is
being measured, so `bench` runs on ZGC.

## Wrong guesses

- **That the warm-up could start at the full rate.** With cold code the backlog opened connections faster than either
  end could serve them, and one run was still 4 s behind at its end. Now the rate rises through half the warm-up, and
  only 8 connections to a node are opened at a time.
- **That a request is sent when it is written.** On a cold cluster with TLS, 14% of requests waited for a handshake, and
  the run was void as if the generator had been slow. That wait is the cluster's, and now counts only as latency.
- **That one thread is plenty for 2,000 pages a second.** Beside 84 starting JVMs, at a load average of 115, it sent 40%
  of its requests late. Low rates now get more threads, and the threads raise their priority where they may.

## Staleness with several generators

A page is stale if it misses an update that any generator saw acknowledged. Sending every acknowledgement to every
generator, or every page's frame to the merger, would make the files large and need agreeing clocks. But each generator
already sees the others' updates in the logs, and no update is acknowledged before its stamp. Taking the stamp as the
time errs only toward stale, by an update's latency. One generator's results for 75 s are about 20 KB.
