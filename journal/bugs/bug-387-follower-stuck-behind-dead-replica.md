# Bug 387: a follower got no page if one replica was down and the next had a slow link

Found by the tester of the fixes to load (a model). The fix of [bug 311](bug-311-pages-swamp-slow-peer.md) caused it.

## How it showed

A follower got 0 of 40,000 rows in 50 s, though the group's leader was well and had a fast link.

## Cause

Each request asked the dead replica, and then waited for the slow one until its time was over. `Informants` passed a slow replica over only if it had been asked first.

## Fix

The next request begins after whichever replica was slow.

## Test

`StrainedFollowerTest.soDoesOneThatIsAskedAfterASilentReplica`, seen to fail without the fix.

## Scripts

`follower-stuck-behind-dead-replica` passes in 5 s, and also with `CONTROL=1`. `pages-swamp-slow-peer` passes.

## Cost

If the replica after a slow one is down, the next request waits 1 s for it.
