# 2322: The archive never kept up with replicas that held under a second of blocks

- **Found by** the simulator's market seeds, before any release.
- **How it showed.** Each series ended after its first moment, so the archive took a base every second, and nothing could be restored.
- **Cause.** It asked once a second. The seed's window of snapshots was 400 ms, and its log was tiny. A group that writes much for its heap can come to the same.
- **Fix.** An archive that is outrun although it was on time halves its interval, down to 125 ms. Replicas still keep nothing for it.
- **Test.** `ArchiveTest.itSavesMoreOftenIfReplicasKeepLessThanASecond` failed before.
