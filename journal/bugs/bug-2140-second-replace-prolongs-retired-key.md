# 2140: Another `replace`, or a change under way, prolonged a retired key

Left by the fix of [bug 2012](bug-2012-later-command-prolongs-retired-key.md), and noted by its author (a model).

## How it showed

By the code, after an interrupted `replace`, the old key counted for later frames again once another node was replaced, or once a change
of the nodes that had begun earlier was finished or undone. A `replace` also prolonged the keys and voters of an interrupted change.

## Cause

All commands shared one `retiring_until`, and a change gave its own end to every retired key that had none.

## Fix

`replace` notes a limit for each key that it retires, under `replacing_until`, and leaves `retiring_until` alone. Only that node's
`replace` moves the limit or turns it into an end.

## Test

Two tests in `UnfinishedReplacementTest`. They failed with the callers' halves of the fix undone, and pass with them.

As first written, the fix left the limit in the file when the nodes refused the replacement, so a key that was still in use ended. Its author
saw that in the code. `oneThatIsTakenBackLeavesItsKeyNoLimit` failed then, and passes now.

## Cost

`cluster.toml` has one more kind of entry under cluster version 5, while a `replace` is unfinished.
