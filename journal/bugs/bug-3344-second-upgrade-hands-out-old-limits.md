# 3344: An upgrade in a second copy advised handing out old limits

- **Found by** a tester of the fixes of keys (a model), in `second-upgrade-hands-out-old-limits`.
- **How it showed.** After an upgrade from 0.5.0, `upgrade` was run in another copy of the folder, which lacked a raised limit. It said to copy that file to every host.
- **Cause.** The fix of [3335](bug-3335-upgrade-reverts-limits.md) compared the limits only while no node had gone on.
- **Fix.** They are compared before any file of 0.5.0 or earlier is rewritten.
- **Test.** `FifthReleaseTest.anotherCopyIsNotUpgradedWithLimitsThatTheNodesLack`.
- **Cost.** None.
