# Bug 70: a cluster.toml that was cut short freed its newest key

Found by the tester of suspected losses on disks (a model).

## How it showed

A key for reads of one service could update any.

## Cause

A missing `reads_only` meant false, and missing `services` meant all.

## Fix

A key must have both lines, which every release has written. Otherwise the file is refused, and a running node keeps its old
keys.

## Test

`CutFileTest.noCutGivesTheLastKeyMoreRights` tries every length. It was seen to fail without the fix.

## Scripts

`cut-file-frees-key` passes, also with `CONTROL=1`.

## Cost

A key that was written by hand needs both lines.
