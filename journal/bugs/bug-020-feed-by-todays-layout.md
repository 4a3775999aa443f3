# Bug 20: the feed read the past by today's layout

Found by an earlier tester (a model).

## How it showed

A follower's copy went wrong with no sign: after a group was removed, at a node that had not heard of a new group, after a table
was dropped, and after a split of rows that shared a key.

## Cause

`Exports` asked the groups that its node knew, and `Extract` decoded every block with the newest code.

## Fix

`ChangeLog` sorts each block by the layout that it ran under. Each group says which shards it held and when, and `Gathering`
answers only if those tenures cover every key since the token. A table that was absent or had another shape has no past. Rows that
could share a key are not resharded (bug 5). All else is `bad_token`.

## Test

`FollowedPastTest`. Its scenarios were seen to fail with the planted bugs "A follower is answered though a shard has no holder",
"A follower's changes have a gap between two holders" and "A follower's copy outlives its table".

## Scripts

`follow-removed-group`, `follow-cut-off-node`, `follow-dropped-table` and `follow-resharded-keys` pass. They have no control.

## Cost

Each replica keeps changes by table, in the same 2% of its heap.
