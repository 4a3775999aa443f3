# 2121: A read mixed a lost history's rows with the surviving ones

Found by market seed 3628, run by a fixer (a model) just before the fix of bug 2120. It was not shown on real processes.

## How it showed

Just after a forced election, a read and a watch were told that an index has an entry without a row. In a scenario, one answer had a row
of a lost update, and another row as it was before that update.

## Cause

A reader still served a frame of the lost history, within the staleness limit. It fetched the rows that it lacked, and the group served
that frame from the block that had noticed the loss. That state is marked as apart, but the reader took the mark from its own store.

## Fix

A replica serves no rows from a state that is apart for a frame from before a leap of the stamps. It calls that frame too old.

## Test

Both cases of `MixedHistoriesTest` gave such answers without the fix, and pass with it.

## Cost

Until a node has heard of the leap, its refusal says that the frame has left the window, and not that the group lost its majority.
