# Bug 1122: followers waited for a leader that had restarted and was asking for their votes

Found by seed 61000094 on `9cebafa2`.

## How it showed

A group of five lost its leader three times in 2 s, each time with no link closed. After the third it had no leader for 1.4 s, though the last one was back within 12 ms.

## Cause

Each silence that a follower waits out doubles its patience, since it cannot tell a dead leader from a starved one. Here it could have told: the leader was asking for pre-votes in its own term. The followers refused them, out of loyalty to that same replica.

## Fix

A pre-vote from the leader ends a follower's loyalty, as a closed link does.

## Test

`ElectionTest.followersDoNotWaitForALeaderThatHasRestartedAndAsksForTheirVotes` fails without the fix.

## What is left

If three leaders in a row fall silent within about 2 s and stay so, replacing the third can still take over a second. [That patience](../failover.md) is what stops starved machines from electing without end.
