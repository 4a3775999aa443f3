# 3408: Two old disks outvoted a replica that knew them to be old

A tester of the voters' core (a model) pointed to this as the general form of [bug 3400](bug-3400-first-folders-outvote-updates.md). It had no script.

## How it showed

One of three hosts was down for maintenance, and the other two then went back to snapshots from before that. The groups elected with no command, without what the two had acknowledged meanwhile.
Their witnesses were on the same hosts, and knew no more.

## Cause

The third replica's log was longer than both others, but it could not tell that from a tail that was never committed, or from one old disk beside a replica that had lagged.

## Fix

A leader tells its followers how far *every* replica has had the log on its disk, and each stores that in `end-of-log`. A candidate or a leader sends it to each restarted peer.
One whose log is shorter has surely gone back, and becomes blank. A majority of those waits, as for empty disks.

The finder proposed to wait whenever a majority's terms are below the candidate's last entry. That proves only that one of them is old, so it would stop a group with one old disk and one laggard, which P1 covers. It also misses copies from the same term.

Groups with witnesses elsewhere at first sent none of this, which was [bug 3413](bug-3413-witnesses-share-the-zones.md).

## Test

`ReturningReplicaTest.aReplicaThatWasAwayKnowsThatTheOthersDisksAreOlderThanItsOwn`, `oneOldDiskBesideOneThatOnlyLaggedStopsNothing`, and `OldVolumesTest.aHostThatWasAwayShowsThatTheOthersHaveGoneBack`.

## Cost

It waits for cluster version 7. Four more small messages a second for each follower, in batches that go anyway, and 36 more bytes in `end-of-log`.
Such a group with one right disk and two old ones now waits, where it used to go on: it cannot tell that the right one lacks nothing.
