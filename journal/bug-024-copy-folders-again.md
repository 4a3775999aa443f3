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
bit for bit. That is the loss of all disks. A group that hears from another before its first election now
[stays apart](bug-044-forced-election-goes-on-losing.md#what-was-left), and `first-files-swallow-messages` passes with `REPLICAS=3`. A group of one elects itself before it
hears anything, and that script still shows it losing new messages.

## Test

`ResizingTest.aNewGroupsFilesCopiedOverUsedDisksChangeNothing`, seen to fail with entries allowed in segment 1.
`OldFoldersTest` does the same on real processes.

## Scripts

`copy-folders-again` passes, with the row there. It has no control.

## Cost

None.
