# Bug 58: a client moved to another cluster that took a port

- **Found by** the tester of public reports about other systems (a model), on 0.2.0.
- **How it showed.** Another cluster listened at the address of a reader that was down. 79 of 80 updates failed there, and after
  `forgetToken` they were stored there.
- **Cause.** Nothing in a request or in `/v1/nodes` said which cluster was meant.
- **Fix.** `/v1/nodes` names the cluster. Both clients send that name as `Stillframe-Cluster` to each node that they have learnt of, and a
  node of another cluster answers `unavailable` before it looks at anything else. A node that the client was given gets no name, so a client
  still reaches a restored cluster.
- **Test.** `StillframeClientTest.aListedNodeIsToldWhichClusterIsMeantAndAGivenOneIsNot` and its like in `client.test.ts` failed without
  the fix. `CallCommandTest.aCallThatIsMeantForAnotherClusterIsRefusedUnrun` has the side of the node. The script is
  `client-sticks-to-other-cluster`.
- **Cost.** One header. A node of 0.2.0 neither names its cluster nor checks the name.
