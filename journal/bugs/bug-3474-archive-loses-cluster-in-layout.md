# 3474: An archive lost its cluster when all the nodes changed

- **Found by** a tester of the controller and changes of nodes (a model).
- **How it showed.** After `layout`, an archive on its own host saved nothing more, also after a restart (`archive-loses-cluster-in-layout`).
- **Cause.** It asked for the roster only each minute or after a failure, when no node that it knew was left. It never stored what it learned.
- **Fix.** Each second it asks a node that has just answered for its roster. It follows a later one at once, and brings its `cluster.toml` up to date, or says that it cannot.
- **Test.** `ArchiveTest.itStoresEachChangeOfNodesForItsNextStart`, among the system tests.
- **Cost.** One small request a second. An archive that is down throughout such a change still needs `config --save --from`.
