# 1307: A repeated `upgrade` succeeded while every node was down

**Found by.** A tester of 0.4.0 (a model).

**How it showed.** After a power cut in an upgrade, the repeated command exited with 0. The nodes came back, and still
served nothing 30 s after each host had the new `cluster.toml`.

**Cause.** `Upgrade.run` took a node that was down for one that had gone on. A waiting node read its cluster file only
once.

**Fix.** The command succeeds only on each node's own word that it has gone on and is ready, and names those that are
down. A waiting node reads the file every second, and goes on if it has the new version and is still this cluster's.

**Test.** `FourthReleaseTest.aRepeatedUpgradeDoesNotSucceedWhileNodesAreDown` and
`aNodeThatWaitsGoesOnOnceItsHostHasTheNewFile`. Each fails without its part of the fix, and passes with it.

**Cost.** `upgrade` on a cluster that is upgraded already waits for nodes that are down, and then fails.
