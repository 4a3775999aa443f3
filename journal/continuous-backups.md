# Restoring to a moment

With only whole backups, a bad deployment at noon cost everything since the night. In a trial of 0.5.0, 613 of 1,613 damaged rows were
newer than the backup, and were gone. The [log holds outcomes](outcomes.md), so a base and the later blocks give any later state without
service code.

Commit `add0c5520` built this for 0.4.0, and was reverted with three open faults: [1140](bugs/bug-1140-archive-stalls-in-silence.md),
[1141](bugs/bug-1141-archive-deletes-another-clusters-files.md) and [1142](bugs/bug-1142-clock-leap-empties-archive.md). Its loop ran on
threads in `cluster`, where the simulator could only imitate it. Now `Archiver` is a state machine in `core`, and the simulator runs it.

## The rules

1. **A moment is a frame that a fresh read of every group could take, with exactly its blocks.** `BlockCursor` takes a group's blocks until
   it has seen a certified one past the frame. Each must name the digest of the one before, and be of the same era of terms.
2. **A moment has two times.** It holds all that was acknowledged before the frame was asked for, and nothing that was sent after the
   blocks had come. So it stands for the times from the second until 3 s after the first. That is P15, with no use of the cluster's clocks.
3. **A restore to a moment is an ordinary restore.** `Replay` works out the backup of that frame, and checks it against the certified
   digests. So moves, loans, messages and timers need no rules of their own.
4. **A replica keeps nothing for the archive.** `BlockSource` reads the window of snapshots or the log. If neither has the next block, a new
   *series* begins, with a new base.
5. **A file gets its name when it is whole and synced, and never changes.** Files are numbered through the whole folder, so a missing one
   shows. The last holds every group's header, which is all that a restart needs.
6. **An exported row has the value that a read would find.** `PastTables` looks in the group that holds the shard, and for a lent row in
   its borrower. A change is a difference in that value across one block, so the copying of moves, reshardings and returned loans is none.

## Options

These were settled by argument.

| Question | Chosen | Not chosen |
|---|---|---|
| Which frames can be restored? | One a second | Any stamp. Blocks do not say whether the groups were in order there |
| How is the frame found? | As for a fresh read | A replica's newest certified stamp, as in `add0c5520`. That may be of any age, so it gives no lower bound |
| How are files cut? | One for all groups | One for each group, which makes 12 times the files and syncs, and needs an index |
| Where is the state replayed? | In a replica's own page files and cache, on a scratch disk | In memory, as in `add0c5520`. Or by sorting the changes, which cannot check the root, since the tree's shape depends on their order |
| How old is a file? | The sum of the steps between the later moments, each by the slower of two clocks, and a minute at most | By the wall clock (1142). Or by stamps, which leap by 1,000 days after a lost majority |
| Has `--keep` a default? | No | Seven days. One start without the option would then delete most of a longer archive |
| When is a base taken? | Beside the blocks, once they are being saved | Before them. The log could move past a large base while it is copied, every time |
| What does a change of groups do? | It begins a series, which left gaps of about 2.6 s | Following a new group from its first state needs a second kind of base |
| Where do the limits come from? | The higher of the base's and the moment's | The base alone, whose limits may be too low for later rows |
| How is a stall noticed? | The archive tells the replicas its lag, and they report it | A port of its own, which would be one more thing to scrape and secure |

`add0c5520` also had `restore --keys-from`, which copied client keys. It was left out, since it is no part of going back in time.

## Mistakes

- A replica gave up on a frame after 0.8 s, so groups that were far apart had mostly gaps ([2320](bugs/bug-2320-archive-of-far-groups-has-gaps.md)).
- Replicas that kept under a second of blocks ended every series at once ([2322](bugs/bug-2322-archive-never-keeps-up.md)).
- A restart with an old `cluster.toml` began a needless series ([2321](bugs/bug-2321-old-file-begins-a-series.md)).

## Measurements

All are from four cores of an Intel Xeon machine whose load average was over 100, so they are rough. The load was
`bench workloads/updates.toml --scale 0.02 --rate 30000 --warmup 40 --seconds 130`, which is 3,000 updates a second, or half the peak's.
It ran on 12 groups of 3, on three shared nodes that had the same cores. No page was wrong, but the updates missed their goal of latency.

| | | Goal |
|---|--:|--:|
| The age of the newest moment just before the next, over 115 moments | Median 1.1 s, p95 1.6 s | 2 s |
| The same while the cold nodes were overloaded | Gaps of up to 19 s | |
| The nodes' cores in six turns of 7 s, with the archive running | 3.20, 2.31, 1.87, 1.58, 1.79, 1.84 | |
| The same just after each, with the archive paused | 2.87, 2.01, 1.81, 1.79, 1.75, 2.20 | 5% less |
| The archive's own cores, once warm | 0.03 to 0.04 | |
| Files | About 1 MB/s | |
| An export at the base's frame, twice | 4.2 and 4.5 s | |
| The same after all 170 s of load | 6.7 and 6.6 s, so the replay is about 70 times as fast | 20 times |
| The same with a heap of 96 MiB, so that most pages lie on disk, once | 3.9 and 17.3 s, which is 13 times | 20 times |
| A restore of that moment | 9.7 s | |

The nodes' cost is lost in the noise: the first two pairs are of nodes that were still warming up, and the other four differ by −16 to +3%.

The script `archive-outgrows-the-heap` has a state of 700 MB, of which half is in blocks that write all over the tree. With a heap of 64 MiB,
the export took 53 s, the export of changes 39 s, and the restore 48 s.

`rclone` 1.73 mirrored an archive each second to SeaweedFS 4.18, while a cluster with TLS and shared nodes lost a group and then a majority.
The folder was deleted and copied back. Three exports and a restore from it were right.

### At the full peak

These are of `peak.toml` at 60,000 with scale 0.1, on 12 groups of 7 with TLS, on a quiet AMD EPYC machine of 32 cores. Each row has three runs.

| | | Goal |
|---|--:|--:|
| All nodes' CPU for a page with no archive, in turn with the next row, at `7a906448` | 179, 172, 159 µs | |
| With an archive | 169, 164, 174 µs, so its cost is lost in the noise | 5% more |
| The archive's own cores | 0.10, 0.09, 0.09 | |
| The age of the newest moment just before the next, over 40 moments, at `82885733` | Medians of 1.09 to 1.14 s, and at most 1.17 s | 2 s |
| What 40 s more of blocks add to an export, on 8 cores with a heap of 8 GiB | 0.3, 0.7, 0.4 s, or over 50 times as fast | 20 times |
| The same with a heap of 400 MiB, whose cache holds about a third of the 278 MB | 3.4, 3.4, 3.9 s, or 10 to 12 times | 20 times |

## What remains

- A replay whose state exceeds its cache misses its goal. It has not been profiled. Its writes cannot be sorted, since the tree's shape depends on their order.
- Changes cannot be exported across a new series, even if only a group was added or removed.
- A base copies a group with one pin, so heavy overwriting can make it fail, as for any backup. An alert says so.
- A restore copies the state twice more than it must: into a backup's file, and from there to each replica.
- An export replays every table of every group, since only a whole state can be checked against its digest.
- The simulator kills the archive in random seeds, but cuts its power only in one scenario.
