# 1302: Copying a restored folder again overwrote a converted disk's only checkpoint

**Found by.** A tester of 0.4.0 (a model).

**How it showed.** A cluster that 0.3.0 had restored was upgraded, and its folders were copied to the hosts again, as
the manual allows. No node started after that.

**Cause.** The conversion named its checkpoint `checkpoint-000000000001`, as `restore` does. A blank replica that copied
a peer's state made the same mistake, with its page files too.

**Fix.** No file of another state keeps a name that a new folder has. The conversion and every sound start rename
checkpoint 1. A peer's state goes to checkpoint 2, and to page files from 10,001 on. A start passes over a checkpoint of
the old format.

**Test.** `StartTest`, `TransferTest.aStateThatArrivedOutlastsASecondCopyOfTheFolderThatTheReplicaBeganWith`, and the
system tests' `ConversionTest.theOldFolderCopiedOverAConvertedDiskChangesNothing`. Each failed before the fix, and
passes with it.

**Cost.** On a disk that began with a peer's state, a reference to a page is one byte longer.
