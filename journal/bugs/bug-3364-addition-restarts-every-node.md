# 3364: A large addition restarted every node at once

- **How it showed.** A tester of the controller (a model) took a cluster from 2 groups to 65. Every node restarted itself, and beside one that was down the old groups stopped (`group-add-restarts-every-node`).
- **Cause.** A node sizes its arrays at its start, for twice the cluster. No command asked whether the next epoch fits.
- **Fix.** Nodes report their room, and every command that brings seats refuses to pass it. A node of 0.6.0 is taken to have the least. Arrays for the largest cluster would need some 15,000 places each, in every replica.
- **Test.** `AdditionsTest.anAdditionThatWouldRestartEveryNodeIsRefused`.
- **Cost.** To more than double a cluster past 64 groups takes several commands, with rolling restarts between them.
