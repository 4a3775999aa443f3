# 1304: A power cut soon after a restore lost acknowledged updates

**Found by.** A tester of 0.4.0 (a model).

**How it showed.** Restored folders were copied with no `sync`, and the nodes acknowledged 20 updates. After a power cut
the last page file of each was empty, and every replica went blank.

**Cause.** A start took the checkpoint, the page files, the identity, the keys and `cluster.toml` that it found for
durable.

**Fix.** `StateFiles.open` syncs the checkpoint and its page files. `NodeFolder.sync` syncs the rest, and each folder on
the way, also through links. Outside `data/` it passes over what the system will not sync, such as a read-only image.

**Test.** `StartTest.filesThatWereCopiedWithNoSyncOutlastALossOfPowerOnceTheReplicaHasStarted` failed before the fix,
and passes with it. `NodeFolderSyncTest` checks which other files are synced.

**Cost.** A start waits until a fresh copy has reached the disk, and otherwise makes one sync of a clean file for each
page file.
