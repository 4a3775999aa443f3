# What no revocation or erasure can reach

A review listed these as security holes with no fix. Each section says whether it has a proof, or only an argument.

## A majority on old disks takes revoked keys (bugs 24 and 1413)

A revocation succeeds only once it is on every node's disk, and a starting node takes no key until it is [vouched for](keys-are-confirmed.md).
We put back two of three nodes, disks and files, from a crash and from a clean stop. With the third down they took no key in 25 s, and with it up they refused the revoked one. With all three put back the key worked, until `key check`.

**Proof for what is left.** In history K the cluster stops before the revocation, and some of its nodes start again. In history L it runs on, revokes the key, and then those nodes start on copies of K's disks and files, and reach no other.
All that they can read or ask is the same in both. If they serve the key in K, they do in L. If they waited in K for a node that may be lost, no cluster with a lost machine could restart, and no rule helps once every disk is old.
So keys go back only where acknowledged updates would. Any one node that remembers ends the key as soon as it is reached, and so does `key check` from any folder that has the revocation.

## A node that is cut off takes a revoked key

`key revoke` fails then, and names the node. It no longer succeeds in a folder that has never reached a node, without `--never-started`.

**Proof for what is left.** A group that is cut off with its majority hears the same as one whose peers are all down, and P8 makes it serve its callers then. Nothing tells it of the revocation, so it serves that key too.
A lease on the keys would end P8 after its term. A node without a majority commits nothing, and its answers end at the staleness limit.

## Retired keys sign their own epoch's proofs (bug 134)

**Proof.** A saved proof is checked offline, and must stay valid. It is bytes that a majority of one epoch's keys have signed. Whoever holds those keys can compute the bytes of any other history of that epoch, and a verifier that sees only bytes
takes both or neither. Keys that erase their past would help only against a theft after the epoch, and would be a new promise.

## A revoked key's deployment stays half done (bug 2107)

**Proof.** Some groups run the new jar. To finish starts the revoked key's code in more groups, after `key revoke` has said that it runs nothing more. To go back is a deployment that the new jar's rows may forbid, unless those acknowledged rows are dropped.
To let the deployment end first would let a leaked key, or a group that is down, hold up its own revocation. So it stops, and another key finishes or undoes it.

## Service code can catch a bug of the core (bug 2221)

**This is an argument, and no fix was tried.** It needs a second bug, and none is known, so there is nothing to reproduce. A core that hands a codec a wrong null could as well hand it a wrong value, which no handling of exceptions finds.

## A proof reveals its index's cursor key

**This is an argument, and no fix was tried.** A verifier runs the read again, so it must seal each cursor that the read gave, and open or reject each that it took. With this cipher, whoever can do that has the key.
[Each way of hiding it](cursors.md#the-key-and-what-a-proof-reveals) that is known lets a lying node prove a wrong page, short of a proof with zero knowledge. Only a key with `--proofs` gets one, and a forged cursor only narrows a range.

## A lying node can prove a frame at which its groups were not in order

**This is an argument, and no fix was built.** The fix that was proposed has each signer name its group's era at the frame, and the verifier compare those. But a signer knows the era only from bulletins, which are unsigned, and which any node may pass on.
So the lying node can tell the signers any era. To sign the bulletins would not do either. An attestation is the leader's own word that it stamped each update after a round, and two rounds may share only one timekeeper. A lying leader or timekeeper therefore breaks the order for honest readers too.
Order against liars needs followers that check each stamp against four timekeepers' signatures, on every block. A proof promises committed heights that form one frame, and that holds.

## Erased values stay in archives, and in the bodies of outside calls

**Proof for archives.** By P15, a restore to a moment before the erasure gives the state of that moment, which has the value. So the archive holds it until `--keep` has passed that moment.

**Proof for bodies.** A body is text that service code has computed, so the core cannot tell which part came from a field. By P16 the call is tried until it ends, under one idempotency key, so its body may not change either.

## A second reading

A tester who wrote none of this (a model) tried to refute each section, by reading.

| Section | Verdict | Left to try |
|---|---|---|
| Old disks | It holds | To check that readers and spares are asked before keys are taken |
| A node that is cut off | It holds for a group with its majority | A node without one could stop taking keys after a term, which costs P8 nothing |
| Retired keys | It holds for a theft during the epoch. For a later one it is a choice | To have the next epoch sign a digest of the last |
| A half-done deployment | It holds | |
| Catching a bug of the core | It is only an argument | To wrap the calls of the core in `cx`, and rethrow what is not a service's mistake |
| The cursors' key | It is only an argument | A key for each scan, for which the signers vouch |
| Archives | It holds until `--keep` has passed, and not for the further `--base-every` | |
| Bodies | It holds while a call is tried, and not for the 7 days for which a failed one is kept | `deploy --erase` could name or drop those |

## What became of those

None of them was built. These are the reasons, from reading alone.

| Left to try | What we found |
|---|---|
| To check that readers and spares are asked | They are not: a serving group vouches for its nodes' keys. But a link gives its peer's revocations before any message, so a reader or spare that remembers ends the key once it is reached. To wait for them would let one lost reader stop a restart |
| A node without a majority stops taking keys | Such a node serves only operators: `status`, `/metrics` and `force-election`. They would all fail during the outage that they are for, and `key revoke` has already failed and named the node. To ask for `cluster.key` at every `force-election` is still left to try |
| The next epoch signs a digest of the last | A proof has rows and no chain of digests, so the verifier could not tie it to that digest. Proofs would need a path through the epoch's history, which no replica keeps |
| To wrap the calls of the core in `cx` | A wrapper must still tell a service's null from the core's. Each wrong guess lets a service end its group, and no bug is known that it would catch. It is still left to try |
| A key for each scan | All ranges of `between` in one direction share their cursors, so one key would still cover the index. It would help scans by key or prefix, with new formats of cursors and proofs. It is still left to try |
| `deploy --erase` names or drops failed calls | To drop them deletes what an operator may have to retry, and most hold no erased value. To name them is still left to try |
