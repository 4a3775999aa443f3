# Bug 200: a dead group with no shards kept a forced group apart for good

Found by the tester of the fixes to forced elections (a model). The fix of bug 44 caused it.

## How it showed

A spare group lost all its machines, and g0 needed `force-election`. g0 waited to hear from the spare group, and `group remove` waited
for g0. The same tester found a second such circle: timers whose cancellation was lost kept a group from repeating a resharding, and
`timers cancel` was refused until it had.

## Cause

A group that is apart refused the very commands that could end what it waited for.

## Fix

It writes off a dead group, under the same checks as any other group, and `group remove` asks its leader although that is not ready.
It goes on waiting until the dead group has left the cluster. It also lists and cancels timers, and tries a resharding that was
stopped again every three seconds.

## Test

`LostMajorityTest.aGroupThatIsApartCanDoWithoutADeadOneThatHoldsNoShard` and
`timersThatStandInTheWayOfALostReshardingCanBeCancelledAgain`. Both were seen to fail without the fix. Only the script covers the
command's side of `group remove`.

## Scripts

`dead-spare-group-keeps-forced-group-apart` and `lost-resharding-stuck-on-timer` pass, also with `CONTROL=1`. Their tables were
declared `.shardedByKey()` for these runs, which `reshard` has since come to require.

## Cost

A group that is apart cannot know of a move to the dead group that was among its lost updates. If no other group heard of it either,
removing the dead group gives up what it alone holds, and the shard is as it was before the move.
