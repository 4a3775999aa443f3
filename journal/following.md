# Following a table

The readers' feed looked like most of this, but it carries raw keys of one group and reaches back ten seconds. A client wants
one table's JSON over all its shards, from a token that may be minutes old, while shards move.

**No cursor on the nodes.** A pushed stream needs a buffer for each client, and a rule for a slow one. With a token and a pull,
the only state is a bounded log of changes on each replica, and any replica can answer. A follower that falls off its end is told
to begin again.

**Prove that the parts are the whole.** Release 0.2.0 asked every group that the node knew of, and read the past with the
present's code. A removed group, a group that the node had not heard of, and a dropped table each left changes out with no error.
The simulator's followers, written before the fix, failed 53 of 100 runs on that code: 37 with a wrong copy, and 16 with a table
denied.

| Option | Why not, or why |
|---|---|
| Put the topology's epoch in the token | Every added group ends every follower, and any answer's token would no longer do |
| Record when each group came and went | Mends groups only, and a node that is cut off lacks that record too |
| Each group names the shards that it held at each stamp, and the asker checks that they cover every key | Chosen. It needs no list of groups to be right, and a group that holds nothing need not answer |

A shard is claimed before it is released, so true tenures overlap, and a gap means that changes may be missing. They travel after
the fields that 0.2.0 reads. While one of its replicas answers, the old rule applies: all groups must give everything.

A wrong guess: that a table was absent if every group said so at or after the token. A replica that trails by one block denied a
table that had just come back, in 4 of 500 runs. A denial is now confirmed at a fresh frame.

**A table's past ends when its JSON may change.** A new field changes every row with no write, and so may a constructor that
assigns to its arguments. Ending followers at every deployment would be simpler, but most deployments touch neither, and most
constructors only check. So the shape is the schema, with the jar's hash only for constructors that assign.

**Keep changes by table.** With one log for a group, 6 MB written by another service ended an up-to-date follower on a 256 MiB heap.
A log on disk would outlast restarts too, but would write every change a second time, followed or not. It was not built. Instead the
largest table gives way, and one that is asked for weighs 32 times less. Blocks are taken in as they are certified: a burst could push
several out of the window within one turn.

**Clients follow the changes between pages.** Reading all pages first needs a first token that lasts for the whole copy, so a large,
busy table might never be finished. Reading each page at the frame that the changes have reached costs one more request a page, and
no token is more than a page old.

Measured on one machine, with nine nodes of 1 GiB and both clients sharing four cores. The rows have 100 characters, and a second
service overwrites 1 MB at a time throughout. Each client's copy then equalled the writer's record, and neither began again, through
a new group, a move, a split from 4 shards to 8, and the group's removal.

| Rows | Writes a second | First copy, Java and TypeScript | Away for 120 s | Written elsewhere meanwhile | Catching up |
|--:|--:|--:|--:|--:|--:|
| 100,000 | 65 | 5.2 and 4.8 s | 7,800 writes | 907 MB | 0.13 and 0.11 s |
| 1,000,000 | 650 | 24 and 25 s | 78,638 writes | 859 MB | 0.9 and 1.2 s |
