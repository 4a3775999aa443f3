# 3338: A repeated `upgrade` waited for a node that had left

- **Found by** a tester of the operator's tools (a model), in `upgrade-waits-for-removed-node`.
- **How it showed.** A colleague had removed a reader and run `upgrade`. In an older copy of the folder, `upgrade` then waited for that reader until it gave up.
- **Cause.** It went by its file's nodes, and waited for all of them, as after a pause.
- **Fix.** It begins with the nodes' roster, and waits for none once the version has risen. `upgrade --check` now says that a cluster of 0.6.0 needs no pause, where it found "no node of an earlier release".
- **Test.** `RisenClusterTest.aRepeatedUpgradeWaitsForNoNode`.
- **Cost.** None.
