# Bug 258: `status` advised a `drop` that a group that is apart refused

Found by the tester of forced elections (a model). The fix of bug 220 caused it.

## How it showed

Two groups lost the drop of a removed table, and the merge after it. They stayed apart, `status` asked for that drop, and it failed.

## Cause

The shards of a lost merge are moved together, and no shard moves while a removed table has rows. A group that is apart took no drop.

## Fix

It takes the drop of a table, which touches nothing that it has yet to agree on. That of a service still waits, since it settles messages
with other groups, and no rejoining needs it.

## Test

`LostMajorityTest.aLostDropThatStandsInTheWayOfALostMergeCanBeRepeated`, seen to fail before the fix.

## Scripts

`lost-drop-cannot-be-repeated` passes, also with `CONTROL=1`.

## Cost

None.
