# 2962: An empty disk took the cluster's version from an edited file

- **Found by** a reader of the gate's code (a model).
- **How it showed.** By reading: a node with no roster believed `cluster.toml`, and its links would have spread a higher number to nodes of 0.6.0, which then exit.
- **Cause.** Nothing else told the first disks of `init` from one that was emptied later.
- **Fix.** `init` and `restore` write the version into each first disk's identity. Any other disk begins at the oldest version, and hears the true one from its peers.
- **Test.** `RosterFileTest` failed without the fix. `upgrade-with-no-pause` does it beside the real 0.6.0.
- **Cost.** A tester of the fix (a model) saw that a first start on empty volumes then ran at version 6. So `bootstrap` now passes the gate too, for which all nodes must run. `OwnDataTest` checks that.
