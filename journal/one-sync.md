# One sync for all of a node's logs

## The problem

A node that holds replicas of twelve groups would sync twelve files at each tick. The log was 6 to 18% of a voter's work, and each sync is also a sleep and a wake-up.

## Options

| Option | Result |
|---|---|
| One log for all groups, as in TiKV's raft-engine | Not built. Each byte is written once, but an idle group pins old files, so it needs a cleaner, and a replica's folder could not be moved, checked or lost by itself |
| Keep the batches in memory and in a journal, and write each log later | At first not built, since even a killed node's folders would be incomplete. It [came later](lock-step.md#the-log) |
| `syncfs` | Not built. It also waits for page files, and Java has no call for it |
| **Write each log unsynced, and sync a copy in a journal** | Chosen. The logs' format and recovery stay as they were |

`JournalTest` counts 1.0 to 1.2 syncs a round for twelve logs, of which nine write in each. Its gain in CPU was not timed apart from that of shared nodes.

## The rule

A confirmed batch is durable in its own log, or else it is durable in the journal and its replica's folder has a durable mark, `in-journal`. One thread at a time has each of them.

| A crash after | Leaves |
|---|---|
| The mark | A journal with nothing for that log. The replay takes the mark away |
| The log's write | At most one batch that is not in the journal, and it was not confirmed |
| The journal's sync | A batch that the replay puts back. Only now is `end-of-log` written, so it never says too much |
| A part of the replay | The mark, so the replay is done again |

A journal's file is deleted only after each log that used it has been synced, one in a round, and a later round has recorded that. A mark that survives the replay means that the journal is lost or damaged,
and that replica starts blank. A round with one writer, a batch of over 128 KiB, and a group's sole voter sync their own file.

The planted bugs named "Journal: ..." are caught by `JournalTest`. [Bug 1563](bugs/bug-1563-hung-log-stops-neighbours.md) says how a round goes on without a folder that hangs.
