# 2342: An answer's heights named a group that had only sent a call on

Found by the recorder's seed 916281. The manual of 0.5.0 allowed it.

## How it showed

Just after a move, two right answers also named the shard's old group.

## Cause

A nested call goes where its caller's group believes the shard to be, and from there to its new place. Every group that was asked counted
as touched. Only a chain's first call forgot those on its way.

## Fix

`TouchedGroups` leaves out a group that has done nothing but name another. The new group's own row says that it has the shard at that
frame, as after a right guess. A refusal and a proof still count the old group, since they rest on its row.

## Test

`ShardMoveTest.anAnswerNamesNoGroupThatOnlySentItsCallOn` failed without the fix, and passes with it. The simulator's and the drill's
checker now refuses a group that holds none of a read's cells. It used to ask only that no group be missing.

## Cost

A few comparisons when a chain first enters a group. It was not timed.
