# Bug 220: two groups that lost the same merge deleted half of its rows

Found by the tester of the earlier fixes (a model).

## How it showed

g0 and g1 each held a shard, and lost both its move and the merge, which g2 remembered. After they rejoined, 10 of 12 counters read 0,
though g1's surviving disk had held them.

## Cause

Each repeated the merge alone, on its own half. The halves then passed for two copies of one shard, and one was deleted.

## Fix

Groups that are apart repeat lost reshardings in step, oldest first. Before a merge, those that have lost it move its shards to the
lowest of them, by the ordinary protocol (`Gathering`), and a stale copy of a shard is deleted first. No update runs meanwhile, so a
move that a change of leader cuts short is given up and begun again. If the target has no room, both stay apart, and `status` says so.

## Test

`LostMajorityTest.twoGroupsThatLostOneMergeKeepEveryRow`, also with a later split, and with either leader killed as they rejoin. All
seven cases were seen to fail before the fix.

## Scripts

`lost-merge-deletes-half` and `two-forced-elections-delete-shard` pass.

## Cost

Such groups stay apart for as long as the copy takes. No format changes.
