# Following a table

The readers' feed looked like most of this, but it carries raw keys of one group and reaches back ten seconds. A client wants
one table's JSON over all its shards, from a token that may be minutes old, while shards move.

**No cursor on the nodes.** A pushed stream needs a buffer for each client, and a rule for a slow one. With a token and a pull,
the only state is one bounded log of changes on each replica, and any replica can answer. A follower that falls off its end is told
to begin again. For the same reason the rows pin no snapshot: a large table is read at several frames and made exact by the
changes that follow.

**Ask every group.** A move is puts in the new group before it holds the shard, and deletes in the old one after. Following the
shard from group to group would need a cursor for each shard and care at every hand-over. Instead each group reports a block's
changes only for the shards that its own placement row gave it just before or after that block. `FollowedTableTest` moves and
reshards under writes, and sees each write once. The price is a message to every group for each request, and that a group with
no leader stops all followers. Neither alternative was built, and nothing here was timed.
