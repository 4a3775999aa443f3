# 2110: A lender kept an index that its borrower's loss had spoilt

Left by the fix of bug 1826. Its fixer (a model) found two of the ways by reading, and this bug's fixer (a model) the third. All three
were shown in the simulator, and none on real processes.

## How it showed

g0 started on an old disk, and gave a row of g1 back as unchanged, though g1 had its changed entries. After g0 had rejoined, a scan of
the index still missed the row, if

1. the table was resharded before g1 heard of the loss,
2. the shard moved to a group that had heard already, just before g1 did, or
3. g1 first learned of the loss with the offer of another shard.

## Cause

Only a group that was told by the borrower itself began fills, and only in tables that had the same prefix as when they were lent.

## Fix

A group begins the fills in whichever block it learns of a lost time, by `IndexFills.beginWhereLent`. A prefix that no shard has any
more stands for every resharded service. A move's last parcel says which times its source knows, and the target fills the shard's
indexes for the others.

## Test

The three cases of `LostEntriesTest` fail without the fix, and pass with it.

## Cost

The last parcel lists the source's lost times. In the first and third case, a group may fill indexes that were sound.
