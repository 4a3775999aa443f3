# Targets, and what was reached

## The targets of 0.6.0

[Performance](../docs/reference/performance.md) has the commands. Each set of runs had a virtual machine of its own, with 32 cores of AMD EPYC. No answer was wrong. *Stolen* is the share of the cores' time that the host withheld.

| Cost | Target | Result |
|---|---|---|
| [CPU for a page](where-the-time-goes.md#at-the-release-of-060), against 0.5.0 | 0.6 | **Missed:** 0.76 and 0.82, in the quiet runs |
| The same with the full data | 0.6 | **Missed:** 0.83, in one pair |
| Pages' p99 | 15 ms | Met on a quiet host: 12 to 14. It was 77 with 9% stolen |
| Logins' median | 10 ms | **Missed:** 13 to 14 |
| Memory with the full data | 45 GiB | **Missed:** 61, against 65 |
| [Pages for each core at 100,000](peers.md#the-seventh-comparison), over Valkey's | 2.2 | Borderline: 2.4 in two runs each, and 2.1 in a pair whose run of Valkey was void |

| Trouble, at the peak | Target | Result |
|---|---|---|
| A deployment | No bad second | Met in both quiet runs of [the bad day](bad-day.md#before-the-release-of-060). 26 with 12% stolen |
| A rolling restart | None | **Missed:** 2 and 1, and 45 |
| A lossy leader | 2 | **Missed** in two runs of three: 2 and 3, and 3 |
| A lost zone | 2 | **Missed** in two runs of three: 4 and 2, and 4 |
| A late group, a freeze, a killed leader, a killed reader | 2 each | Met: none, except for 1 after the reader in the starved run |
| `bad-day.toml` passes three times running | | **Missed:** it passed in none |
| `writes.toml` passes | | Met, in one run of 20 s at `2fa9535c` |
| `surge.toml` passes | | **Missed** twice, and both runs were void. At `2fa9535c`, with 1% stolen, 74% of pages were good at twice the peak and 99.3% in the rush. At `0079a6a7`, with 6%, 59% and 44% were |
| A cold start; 30 minutes of keys; overlapping faults | 8 bad seconds; no refusal; 2 for each | Not measured at the peak |

**The final code played the bad day once more, on a slower machine, and [did worse](bad-day.md#the-final-code):** 2 bad seconds for the deployment, 1 for the rolling restart, 14 for the lossy leader, 9 for the zone and 1 for the freeze.

[The other targets for trouble](stalls.md#each-target-at-the-end-of-060) were measured by scripts. `flat.toml` ran at `8f9fe1c1`, and `updates.toml` at `2bb4c8fa`.

These were not measured again, and are among [the earlier figures](earlier-figures.md): `faults.toml`, `readers.toml`, `logins.toml`, 12 groups on separate machines, the stages of a page, atomic updates, the smaller features, and MongoDB.
Nor were the gains checked here on `examples/feed`, or with one call to a connection.

## The targets of 0.4.0, and what was reached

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
