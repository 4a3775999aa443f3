# Restoring to a moment

**This is not in 0.4.0.** Commit `add0c5520` has the feature and its page, and was reverted, since it had no independent test and three open faults:

- 1140: in one of two runs of its script, a restarted and then paused backup saved nothing for 30 s, and said nothing. The unbounded wait in `BlockPuller.ofEach` is suspected.
- 1141, by reading: if another cluster reuses the folder, its retention deletes the first one's files.
- 1142, by reading: a clock that leaps ahead makes the retention delete early.

The rest of this entry describes that commit.

With only full backups, a bad deployment at noon cost everything since the night. The [log holds outcomes](outcomes.md), so a base and
the later blocks give any later state without service code. The options below were settled by argument.

## The rules

1. **A moment is a frame that a replica vouched for as in order, with exactly its blocks.** `BlockCursor` takes a group's blocks until it
   has seen a certified one at or past the frame. Each must name the digest of the one before.
2. **A restore to a moment is an ordinary restore.** `MomentRestore` works out the backup of that frame, and checks it against the saved
   headers. So moves, loans and messages need no rules of their own.
3. **A replica keeps nothing for the backup.** `BlockSource` reads the window of snapshots or the log. If neither has the next block, a new
   *series* begins, with a new base.
4. **A file gets its name when it is whole and synced, and never changes.** Files are numbered through the whole folder, so a missing one
   shows. The last holds every group's header, which is all that a restart needs.
5. **A time is restored only if the next file is there too.** Otherwise a copy that ends early would pass for a whole one.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Which frames can be restored? | One a second | Any stamp. Blocks do not say whether the groups were in order there |
| How are files cut? | One for all groups | One for each group, which makes 12 times the files and syncs, and needs an index to say which belong together |
| What is a moment's time? | The backup's clock once it has the blocks, so nothing later is inside | The stamp, which may stray from the time of day for good. Or a group's skew, which differs among groups and is corrected only after a leap |
| When is a base taken? | Beside the blocks, once they are being saved | Before them. The log could move past a large base while it is copied, every time |
| What does a change of groups do? | It begins a series | Following a new group from its first state would save a gap of seconds, with a second kind of base |
| Where do kept keys come from? | The old `cluster.toml` | The archive, which would bring revoked keys back |

A restore replays in memory, so it needs a heap for the largest group, though a replica pages its state to disk.

## Lag and cost

One run of `bench workloads/peak.toml --scale 0.002 --rate 3000 --warmup 25 --seconds 85` on 2 groups of 3, on 4 cores of a busy, shared
AMD EPYC machine. The backup ran and was paused in turn, for 10 s each. No page was wrong, but the run missed two goals of latency.

| | |
|---|--:|
| From a frame until its file was written, over 107 moments | median 0.15 s, at most 1.4 s |
| `stillframe_backup_lag_ms`, in three samples | 1.1 to 1.6 s |
| The backup's own CPU | 0.025 cores |
| The nodes' CPU with the backup running | 2.24, 2.19 and 2.19 cores |
| The nodes' CPU with the backup paused | 2.08, 1.99 and 2.11 cores |
| Files, at 300 updates a second | 0.14 to 0.21 MB/s |
| A restore that replays 24 MB of blocks | 2.8 s |

So the nodes took 4 to 10% more CPU while the backup ran. That has not been profiled, and the full peak has not been measured.
