# Bug 750: a lane's first read after a move named one group too many

`BothEnginesTest` showed it, and excused it. Both engines had it.

## How it showed

Just after a shard had moved from g0 to g1, two equal reads at one frame answered with the heights `{"g0":288,"g1":289}` and `{"g1":289}`.
Every height was right. But the first read had its frame judged for a group that it did not need.

## Cause

A lane binds a read's first call with the catalog that it used last. After a move, that leads to the group that the shard has left,
whose own catalog sends the call on. Entering that group noted its height.

## Fix

Once the first call has its place, `TouchedGroups.place` forgets the groups on the way. The last group's own catalog says that the shard
is there, which is all that a right guess would have learnt. A later call that is sent on still counts both groups, since its
caller's catalog at that frame leads every lane the same way.

## Test

`BothEnginesTest` now compares the heights of every read. It failed so before the fix.
