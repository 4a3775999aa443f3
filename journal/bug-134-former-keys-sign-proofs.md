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
  - Old keys can still sign frames from before their end. Offline, nothing tells that from an old proof.
  - Keys get no end under cluster version 2, or from a `replace` while no node is ready or leads, until the next such command. A verifier with an
    older `cluster.toml` knows of none.
- **Cost.** `replace`, `replicas` and removals take 2 s longer. `cluster.toml` has a line for each key that has left.

## A minority of the size before a shrinking

- **Found by** the tester of the unscripted remainders (a model). After `replicas 3`, the two removed keys certified any frame from the time of five.
- **Cause.** Only growth was noted, and the verifier took the least majority since.
- **Fix.** A shrinking notes the span in which the larger majority held (`after` in `former_sizes`), and the verifier demands it there. Only cluster version 3
  can shrink with this release, so 0.2.0 never meets the note. Demanding that the signers be voters was dropped: honest certificates have joining and leaving replicas.
- **Test.** `RetiredKeysTest.aGroupThatHasShrunkStillNeedsItsFormerMajorityForTheFramesOfThatTime`, seen to fail without the check.
  `minority-of-five-signs-old-frame` passes, also with `CONTROL=1`. The tester's version shrank at once, and it now waits 10 s, for the reason below.
- **What remains.** The smaller majority counts from 9 s before the command, since a read under way may honestly be proven by it. A shrinking by 0.2.0 left no note.
- **Cost.** One more entry in `cluster.toml` for each step that lowers the majority.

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
