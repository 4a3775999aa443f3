# 3337: An earlier release's command changed the keys of an upgraded cluster

- **Found by** a tester of the operator's tools (a model), in `old-release-changes-keys-after-upgrade`.
- **How it showed.** After `upgrade`, 0.6.0's `key add` succeeded in a copy of the folder from before. Such a command also settles conflicts of keys by the alphabet.
- **Cause.** `StaleFile` took a node whose version it did not know for one that was down, and went on with the old file.
- **Fix.** It now refuses such a cluster. Since 0.6.0 does not, a command tells the nodes which version it knows, and from version 7 they take no keys from one that knows less.
- **Test.** `RisenClusterTest.aCommandThatDoesNotKnowTheVersionGoesNoFurther` and `StaleFolderTest.anEarlierReleasesCommandChangesNoKey`.
- **Cost.** `POST /v1/admin/keys` has the header `Known-Cluster-Version`, which 0.6.0's nodes ignore. They would refuse a parameter, which I tried first. 0.6.0's command still changes its own file, and its other requests still pass.
