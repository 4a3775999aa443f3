# Bug 24: copying init's folders to the hosts again erased everything

Found by an earlier tester (a model).

## How it showed

After a second copy and a restart the rows were gone, and `status` said healthy.

## Cause

`init` wrote the same names that a running replica uses: `vote` and segment 1.

## Fix

`init` writes `first-vote`, and no entry ever goes into segment 1. Its mark of identity has a name of its own too. A `deploy`
deletes `first-vote` in the operator's folder, so later copies are blank.

If every replica's `data/` is deleted and replaced by a copy from before any `deploy`, the files are those of a first start,
bit for bit. The group then founded itself again, and `first-files-swallow-messages` lost new messages. A larger group did the same after a
full stop, when no node remembered its leader. It now [stays apart](bug-044-forced-election-goes-on-losing.md#what-was-left) on any of three signs:

- Another group has heard of a leader of this one. A sole replica with a first state listens before it leads, and the answer that ends its wait
  now comes behind that news.
- It runs no application, and a deployment has found a group that does. Until then it can acknowledge nothing.
- It is an added group that awaits its applications, and those come with a shard that lies in it.

Waiting for another group before the first election was the other way. It would have slowed every first start, and after a full stop the
other group has nothing to tell.

The first files of a restored cluster hold the applications. If they are put back while every other node stops too, no sign is left, as with
any old copy of all of a group's disks. Two messages that were acknowledged afterwards never ran. So [a message's name](../message-names.md) no
longer depends on any sign.

## Test

`ResizingTest.aNewGroupsFilesCopiedOverUsedDisksChangeNothing`, seen to fail with entries allowed in segment 1.
`OldFoldersTest` does the same on real processes. `EmptiedGroupTest.soItDoesOnItsFirstFiles` and `soDoesOneThatWasAdded`
were seen to fail in all five cases before.

## Scripts

`copy-folders-again` passes, with the row there. It has no control. `first-files-swallow-messages` passes with one replica and with three, and with `CONTROL=1`.
`restored-files-swallow-messages` and `old-copy-swallows-messages` fail on 0.3.0, and pass now.

## Cost

A group that missed the second half of the cluster's very first deployment goes apart for about a second when that is repeated, and its ids leap.
One flag in each round of a deployment, from cluster version 3.
