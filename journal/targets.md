# The targets of 0.4.0, and what was reached

Ratios are against 0.3.0. [The figures of that time](earlier-figures.md) and [Large clusters](../docs/scale.md) have the methods, and [another entry](promises-checked.md) has each promise's evidence.
Figures come from several commits of this release, and none from its very last.

| Target | Must | Result |
|---|---|---|
| The engine's time for a page | 0.45 | **Missed:** 0.74 |
| A reader's CPU for a page | 0.45 when full, 0.6 at 10,000 a second | **Missed:** 0.65 at 21,000 a second for each reader |
| Pages for each core against Valkey; a reader's memory; a restarted reader | 2 times; 1.25 times; no page over 300 ms | Not measured |
| The peak on one machine | 12 cores | Met: 9.7 and 10.3. Scale 1 was not measured |
| Twice that rate | 80% of the passing rate served promptly | **Missed:** 116,000 were served, about half of them in time. Recovery was not measured |
| Voters' CPU at 40,000 | 0.55 | Borderline: 0.53 to 0.54 in two pairs, with the default tick |
| The same with a node for each replica | 0.8 | **Missed:** 1.5, on 6 groups of 3 with a shorter tick |
| An update's median, and a checkout's | 0.6 | **Missed:** 0.7, and about 0.95 |
| Logins a second at 100 ms | 80,000 in a group of 3; 25,000 in one of 7 | **Missed:** a p99 of 524 ms; met |
| A cold cluster at the peak | Good in 15 s | **Missed:** 20 s |
| Updates resume after the leading node fails | 500 ms | **Missed:** 271 to 692 ms |
| One reader's feed | 200,000 updates a second | **Missed:** 110,000 |
| 600,000 pages a second | A p99 of 300 ms, for updates too | **Missed:** 533 ms and 664 at best, in void runs |
| Their CPU against 12 groups | 1.3 | **Missed** in two runs of three: 1.3, 1.8 and 1.4 |
| The strike | 95% good in each second | **Missed:** 44% at best |
| `faults.toml`, `readers.toml`, `surge.toml` | Pass | The first two pass at scale 0.1. **`surge.toml` fails** two rules, without collapsing |
| Voters with a tenth of their state in memory | The peak's mix passes at 20,000 | Shown [on one group only](tenth-in-memory.md) |
| Disk after overwrites | 2.5 times | Met: 2.1 |
| Others' p99 beside a backup, or a bulk load | Doubles at most | Met on one group; **missed:** 3.2 times |
| Readers with a quarter, or a tenth, of the rows | Pass at 60,000, or at 20,000 | Not measured on separate machines |
| Atomic transfers at 100 ms | 10,000 a second | Met in two runs of three |
| The same at a Zipf exponent of 1.5 | 1,000, and none starves | All were served, but at a p99 of 121 to 316 ms |
| Their median at light load | 4 times a plain update's | Met: 1.5 to 1.7 |
| 50 rows from an index | 3 times a plain scan | Met on one node: 0.7 |
| Watches on one reader | 20,000 | Measured only at 10,000, beside a tenth of the load |
| Their CPU against polling | A fifth | **Missed:** 1.1 times |
| A change reaches one watcher; all watchers | 100 ms; 1 s | 7 ms; 0.5 s, at that smaller size |
| Restoring to a moment | | **[Built, and taken out](continuous-backups.md)** |
| Regions | | **Not built** |
| The pause of an upgrade; of a restart | 60 s; 30 s | At scale 0.7, pages resumed after 41 s and 29 s. **All nodes were ready only after 62 s and 50 s** |
