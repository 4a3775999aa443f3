# A wiped replica with 1 GB of state

The shortcut past a long log has been removed, since [the log now holds outcomes](outcomes.md) and a replay runs no code.

A replica with 0.36 GB had taken 29 s to be ready after a wipe, against a target of 1 GB in 30 s. The guess was that
transfer or the checkpoint's load was slow. Neither had run at all.

The setup was one group of 3 at scale 0.25: 969 MB of state, and a checkpoint of 727 MB. Each node had a 4 GiB heap and two
cores of a 32-core AMD EPYC virtual machine, whose load average from other work was up to 100. Times are from the start
of the process until `/v1/ready`, with no load unless stated.

## It replayed the log

At `e6bc0b3` the wiped replica was ready after 20.7 s, with 19 s of CPU on its own thread and `state_transfers` at 0. A
replica keeps 8 MiB of log behind its checkpoint, and Quillmarket's whole fill is 1.2 MB of calls that generate their
rows. So the leader still had the log from its first block, and the replica ran the fill again. Under load it would also
run every block since, until the group's first checkpoint that lets some go. The 29 s run was not repeated, but it had
this shape.

| Option | Verdict |
|---|---|
| Keep no log behind a checkpoint that follows a bulk load | Not tried. It leaves out a group that has no checkpoint yet, and one with a long log of small updates |
| Race the replay against a transfer | Not tried. Both want the same two cores, and the heap would hold two states |
| An empty replica with over 1,000 blocks before it asks for a state, and stops replaying once one is offered | Kept. If nobody offers, as when a whole group restarts, replay goes on |

The first version raised the height that it asked for in every turn. Each download then ended too old and began again,
and the replica was ready only after 175 s. The height is now set once.

## What a transfer costs

| Case | Ready after | Runs |
|---|---|---:|
| Wiped, replaying | 20.7 s | 1 |
| Wiped, by transfer | 7.6, 8.9, 9.5, 12.0, 17.6, 19.9 s | 6 |
| Restarted on its checkpoint | 5.1 to 8.6 s | 6 |
| `rejoin.toml` at 2,000 pages a second, on six cores with the generator: wiped | 6.5 s. Elsewhere no page failed, and the worst second's p99 was 9 ms | 1 |
| The same run: restarted, with a minute's log to replay | 22.4 s. Elsewhere no page failed, and the worst p99 was 193 ms | 1 |

Decoding, hashing and saving take 3.0 to 3.5 s of user time on the bulk thread, and the save 3 to 4 s of wall time after
the last chunk. The spread is in system time: 1.0 to 7.8 s on that thread, and most when the process grew most. That
suggests first use of the heap's pages, since ZGC's heap is shared memory and this machine gives it no huge pages. The
22.4 s was not profiled, and every page's latency rose in that minute.

## Tried and dropped: parsing leaves with no garbage

`ChunkReader` makes arrays for each key and value, and then packs them into a page. A version that built the page
straight from the chunk was run in turn with it, three times each.

| | As it is | With no garbage |
|---|---|---|
| Wiped: ready after | 7.6 to 9.5 s | 8.2 to 8.4 s |
| Restarted: ready after | 5.8 to 7.9 s | 5.4 to 6.3 s |
| Wiped: peak resident memory | 1.8 to 2.7 GiB | 1.6 to 1.8 GiB |
| User time of the thread that parses, wiped | 3.0 to 3.1 s | 2.9 to 3.1 s |

The times overlap, since about half of the samples are in SHA-256. That did not repay a second parser of keys. Writing
the chunks to disk as they arrive would hide the save, and is the next thing to try if a slow disk misses the target.
