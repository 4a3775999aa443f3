# 2012: A later command prolonged the key that an interrupted `replace` had retired

Found by the tester of the operator's tools (a model).

## How it showed

`replace` was killed after the nodes had taken it. A frame from 33 s later that needed the old key was refused, but verified after an
unrelated `reader add`. `status` then no longer named the unfinished replacement.

## Cause

Every change of the nodes moves the one `retiring_until`, and gives its own end to every retired key that has none.

## Fix

A command that changes the epoch refuses to begin while `status` would name an unfinished replacement.

By the code, two cases remain. A `replace` of another node still moves `retiring_until`, and refusing it would forbid two replacements at
once. A change that was already under way, or its undoing, still gives the key its own end, and refusing it could leave it and the
replacement waiting for each other. Both need a provisional end for each key.

## Test

`UnfinishedReplacementTest` failed without the fix, and passes with it. The script is `later-command-prolongs-retired-key`.

## Cost

An interrupted `replace` must be run again before nodes can be added, removed or moved.
