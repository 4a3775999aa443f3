# 2012: A later command prolonged the key that an interrupted `replace` had retired

Found by the tester of the operator's tools (a model).

## How it showed

`replace` was killed after the nodes had taken it. A frame from 33 s later that needed the old key was refused, but verified after an
unrelated `reader add`. `status` then no longer named the unfinished replacement.

## Cause

Every change of the nodes moves the one `retiring_until`, and gives its own end to every retired key that has none.

## Fix

A command that changes the epoch refuses to begin while `status` would name an unfinished replacement.

That left two cases, which are [bug 2140](bug-2140-second-replace-prolongs-retired-key.md).

## Test

`UnfinishedReplacementTest` failed without the fix, and passes with it. The script is `later-command-prolongs-retired-key`.

## Cost

An interrupted `replace` must be run again before nodes can be added, removed or moved.
