# Bug 153: with one replica down, followers fell behind for good

- **Found by** the tester of the clients (a model), before 0.3.0.
- **How it showed.** Each batch took over 2 s. At 500 changes a second no follower became exact.
- **Cause.** Every request asked the same replica first, and waited a second for it. The clients gave up after that second, and asked again.
- **Fix.** A node first asks the replica that answered last. A follower waits for as long as a node works on its request, and a second node
  is still asked meanwhile.
- **Test.** `StrainedFollowerTest.aDeadReplicaDelaysOneRequestAndNotEach` and
  `StillframeClientTest.aFollowerWaitsAsLongAsANodeWorksOnItsRequest`, which failed without the fix. The script is
  `follow-behind-with-replica-down`.
- **Cost.** After a failure, the leader may be the one that is asked from then on.
