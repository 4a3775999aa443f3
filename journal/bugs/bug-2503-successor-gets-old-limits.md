# 2503: A successor ran with the limits of an old copy of the folder

- **Found by** a tester of changes of nodes (a model), in the work on 0.6.0, and left open for `replace`.
- **How it showed.** A node that `replace` made from an old copy had that copy's limits, and only `status` said so afterwards.
- **Cause.** The commands that add nodes compared limits with the running nodes', and `replace` made its folder past that check.
- **Fix.** The check is in `Issuer`, which makes every new node's folder.
- **Test.** `StaleFolderTest.aSuccessorGetsNoLimitThatNoNodeHas`.
- **Cost.** `replace` is refused until the file has the figure that its error names. If no node answers, nothing can be compared.
