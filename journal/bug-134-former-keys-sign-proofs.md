# Bug 134: retired keys, and a group's old majority, certified new frames

- **Found by** the reader who listed the promises (a model), in the manual of 0.2.0. Each part was then shown on real processes.
- **How it showed.** `verify` took a new frame that only the keys of two replaced machines had signed, or of two that `replicas 3` had removed. After
  `replicas 5` it took two signatures of five. A node with a replaced machine's `cluster.key` joined its group.
- **Cause.** Old keys stayed in `cluster.toml` for old proofs, with no end. The old majority had an end, but 60 s late. Every node has the same
  `cluster.key`.
- **Fix.** Each command that changes the nodes, and `upgrade`, notes an end for every key that has left (`FormerSigners`). The verifier takes such a
  key, in a certificate or as the answering node's, only up to that stamp. The ends of keys and of old majorities are 2 s after the change is in
  effect, and the command returns only after that.
- **Test.** `RetiredKeysTest` and `FormerSignersTest`. Each failed without the fix, and so did `retired-keys-sign-proof` and
  `old-majority-signs-proof`, which now pass. Both also check that an old proof holds.
- **What remains.**
  - Old keys can still sign frames from before their end, and the smallest majority since is enough. Offline, nothing tells that from an old proof.
  - Keys get no end under cluster version 2, or from a `replace` while no node is ready or leads, until the next such command. A verifier with an
    older `cluster.toml` knows of none.
  - **A replaced machine's `cluster.key` still works** until `rotate cluster-key` (`replaced-machine-keeps-key`, whose control rotates). `replace` cannot
    rotate, since that needs every node up, and files copied to every host. Links would have to prove the node's own signing key, which was not tried.
- **Cost.** `replace`, `replicas` and removals take 2 s longer. `cluster.toml` has a line for each key that has left.
