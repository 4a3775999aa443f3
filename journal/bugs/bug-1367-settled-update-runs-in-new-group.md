# 1367: A call that was settled as not run ran in a group that was added later

- **Found by** a tester of 0.4.0 (a model). The journal admitted it.
- **How it showed.** A call was settled while its service was rolled back. The service returned and moved to a new group, where a held try ran.
- **Cause.** The bar of a service that is not deployed lies under no shard, in each group of that time. No move carries it.
- **Fix.** A new group copies those bars from the first group before it is equipped, and so before it can take a shard. A group bars such a call only if the node that asks knows the same number of groups, so no later bar leaves the new one out. To copy them with each move would double them at each move back.
- **Test.** `SettlementTest.alsoInAGroupThatIsAddedLater` was seen to fail without the copy, and to pass with it.
- **Cost.** `group add` takes two blocks for each thousand such bars, which then last their whole time again. For the moment in which nodes differ on the groups, such a call cannot be settled.
