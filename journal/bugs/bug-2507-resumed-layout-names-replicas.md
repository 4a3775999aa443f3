# Bug 2507: a resumed `layout shared` printed replicas as new nodes

**Cause.** Once the move was agreed, the file listed its replicas as joining. Under the file's epoch they were still the old processes.

**Fix.** A replica counts as joining only once the file has the epoch that moves it.

**Test.** `RosterTest.aReplicaThatIsAboutToMoveIsNoNewNode`.
