# 3940: A short deadline let a lost token pass, for other callers too

Found by a tester of old disks and named tokens (a model), in the fix of [bug 3903](bug-3903-lost-token-passes-when-clocks-go-back.md).

## How it showed

All disks and wall clocks had gone back, and all nodes were up. With a deadline of 30 ms, 34 and 68 of 100 reads with a lost token got the state without its update (P4).
Beside that caller, so did 58 and 100 of 100 reads with a deadline of 4 s. The script is `short-deadline-passes-lost-token`.

## Cause

A call waited for the named group for only half of its deadline. The group then counted as silent, so the node took the token, and let later calls skip the wait.

## Fix

A group is silent only once a call has waited 200 ms without any answer from it. An answer to an earlier question starts that time anew. A call whose deadline comes first fails, as `deadline` or `unavailable`.
Its wait goes on without it, so that callers with only short deadlines still find that a group is down (P8).

## Test

`OldClusterTest.aShortDeadlineLetsNoLostTokenPassForItsOwnCallOrAnother`, in five shapes. `p8ShortDeadlinesAloneFindThatAGroupIsSilent` has the other side.

## Cost

While the first group is down, a call with a deadline under 200 ms fails if its node has not heard its token's name, unless the node has found that group silent within the last second. So a retry within that second passes.
A first group that takes over 200 ms to answer still counts as silent.
