# 3342: A moved node got the limits of an old copy

- **Found by** a tester of the fixes of keys (a model), in `moved-node-gets-old-limits`.
- **How it showed.** A limit was raised on the hosts, and not in the operator's folder. A node that was then moved to another host ran with the old figure.
- **Cause.** `rotate certificates --renamed` writes the node's own file from the folder's, and did not compare the limits, as the commands that make nodes do.
- **Fix.** Whenever it would write such files, it refuses a limit that no answering node has.
- **Test.** `RenamedHostTest.aMovedNodeGetsNoLimitThatNoNodeHas`.
- **Cost.** None. With no node up, there is nothing to compare.
