# 1324: Nothing found or mended the indexes that 0.4.0 had damaged

Found by a reader of the code (a model).

## How it showed

An index that had lost entries to [bug 1320](bug-1320-reshard-during-fill-loses-entries.md) stayed wrong after an upgrade or a
restore, and `status` said nothing.

## Cause

No code compared a whole index with its table.

## Fix

A whole index now keeps its fill row, which says so. 0.4.0 deleted that row, so an index without one is compared with its table,
in both directions and for duplicates, and is filled anew if it differs. A fill that 0.4.0 had under way begins again. The row
belongs to the shard, so it needs no step of `upgrade` or `restore`, and it follows moves and reshardings.

## Test

`IndexAuditTest` fails when a missing row is read as a whole index, which is a planted bug, and passes with the fix. The script
`old-releases/damaged-index-is-mended` has the real 0.4.0 damage an index, and then both upgrades and restores it.

## Cost

Each index of 0.4.0 is read once with its table. It serves as it is until a difference is found, and is `unavailable` from then
until it is whole. The fill row has new stage numbers.
