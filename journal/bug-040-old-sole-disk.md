# Bug 40: after growth from one replica, the first host's old disk served alone beside its peers

Found by an earlier tester (a model).

## How it showed

It acknowledged updates that the group never had.

## Cause

Such a disk and its file name no peer, so it led at once.

## Fix

A sole replica listens for 2 s after a restart, and sets its files aside if it hears that the group has grown. It now also
waits, for up to 20 s, while any node is in the middle of connecting to it.

**What is left.** If no peer can reach it, it still serves alone: the script with `PEERS=down` lost 31 acknowledged updates,
and gave an old value as fresh. Its disk, its file and all that it hears are then those of an ordinary restart of a group of
one, which must serve. So no rule can tell the two apart, short of never restarting such a group without an operator.

A third look, by a fixer (a model), found no way either, and built none. A mark beside the folder goes back with the host. The time that it was
down is that of a long outage. A token of a frame that it never made would give it away, but the script's calls have none. Keys that change with the
growth would not, since loopback needs none, and the old disk takes the old ones.

## Test

`ResizingTest.aDiskFromBeforeTheGroupGrewLosesNoUpdateWhileItsPeersAreUp` and
`ReturningReplicaTest.aSoleReplicaListensForAsLongAsACallerIsIntroducingItself`, each seen to fail without its part.

## Scripts

The original `old-disk-one-replica` fails with jq 1.6, whose `-e` accepts empty input: it counts each refused connection as
an acknowledgement. The nodes' logs showed that the old disk never led. The one in `system-tests/src/test/scripts` counts
real replies, begins once the node listens, and passes.

## Cost

A group of one restarts 2 s later.
