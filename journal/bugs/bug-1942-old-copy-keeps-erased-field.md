# 1942: The old copy of a moved shard kept an erased field

Found by market seeds 1103 and 1190 at `1cf55d60`, and traced by a fixer (a model). It was not shown on real processes.

## How it showed

Just after an erasure had answered, a jar that has the field was refused, since a row still held it.

## Cause

It was not a lent row, as was first thought. A deployment may begin while a group still deletes its copy of a shard that has moved away.
The sweep rewrites only the group's own shards, but the next jar's check read that copy too. The sweep also asked for the page files to be
cleaned before the copy was gone, and the same held for the old tables of a resharding.

## Fix

The sweep waits until its group has deleted those copies. A group that is apart does not wait, since its rejoin may wait for the sweep. The
check of a jar skips the rows of a copy that is not whole, which could refuse any jar for rows that had since been changed.

Such a copy can still keep a jar out until it is deleted, by its timers and messages, or by rows in a table that the jar removes.

## Test

The three cases of `ErasedCopiesTest` failed without the fix, and pass with it.

## Cost

An erasure that follows a move or a resharding takes longer, by the rest of that deletion.
