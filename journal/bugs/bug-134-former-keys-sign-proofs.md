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
- **What remains.** Old keys can still sign frames from before their end. Offline, nothing tells that from an old proof. A verifier with an older `cluster.toml` knows of no end.
- **Cost.** `replace`, `replicas` and removals take 2 s longer. `cluster.toml` has a line for each key that has left.

## A minority of the size before a shrinking

- **Found by** the tester of the unscripted remainders (a model). After `replicas 3`, the two removed keys certified any frame from the time of five.
- **Cause.** Only growth was noted, and the verifier took the least majority since.
- **First fix.** A shrinking noted the span in which the larger majority held (`after` in `former_sizes`). That left the 9 s before the command, since a read under way
  might honestly be proven by the smaller group. It is now the rule only for saved proofs of formats 1 and 2.
- **Fix.** [A signature names its epoch](../signed-epochs.md), and a certificate needs a majority of that epoch's voters. `replace` notes its key's end whatever another command is doing.
- **Test.** `ResizedProofsTest`, `RetiredKeysTest`, `FormerSignersTest`, and `CertificateWatch` in the simulator's seeds. `minority-of-five-signs-young-frame` failed before,
  and now also tries the replicas that stay, each epoch, and the older format. `proofs-during-changes` checks every proof through a growth, a replacement and a shrinking.
- **What remains.** Frames from before the upgrade keep the old rule, in the old formats: the 9 s before a shrinking by 0.3.0, and all frames before one by 0.2.0.

## The replaced machine's `cluster.key`

- **Cause.** A link asked for `cluster.key` and any certificate of the authority. Who the peer was, and of which generation, was its own word.
- **Fix.** A certificate names its node's generation (`Holder`). From cluster version 3 a node checks that against its own roster before it
  believes anything that the peer says. So the old machine's keys open no link, as that node, as its successor or as another.
  Without TLS every node is on loopback, and there is no other machine.
- **Test.** `LinksTest.onlyTheLatestHolderOfASeatsCertificateIsHeard`, three of whose cases were seen to fail without the check, as did
  `replaced-machine-keeps-key`. That script was replaced: it gave a member's own folder the old `cluster.key`, which every member has, so only a
  rotation could pass it. It now uses all of the old machine's keys. `upgrade-after-replace` covers a successor that 0.2.0 certified.
  Two TLS tests of `LinksTest` gave both ends one certificate, and now give each its own.
- **What remains.** A node that has not heard of the replacement cannot know of it. Clients believe the old certificate until `rotate authority`.
- **Cost.** `upgrade` refuses until a node that 0.2.0 put in another's place has a new certificate. A node with another's `tls.pem` does not start.
