# Restoring to a moment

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
