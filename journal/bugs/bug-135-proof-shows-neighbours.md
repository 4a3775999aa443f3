# Bug 135: a proof showed the neighbours of what was read

- **Found by** the reader who listed the promises (a model), in the manual of 0.2.0. It was then shown on real processes.
- **How it showed.** A key that could call one service got a proof with a key of another service's table in it, and a hash from which
  that row's four-digit value was guessed.
- **Cause.** Replicas signed only a header, so a proof had to lead from the rows to the state's root. That takes every key of each node
  on the way, and the hashes of the other values. The header's own hashes, of the state and of the block's changes, are unsalted too, and
  give away a small state or a block of one write.
- **Fix.** From cluster version 3 a proof has format 2. It holds the spans of keys that were read and the rows in them, and no tree or
  header. Each replica is sent the ranges, looks them up in its own certified state, and signs the frame, the height and the hash of what
  it found. Every majority has an honest signer, so a lying node and minority still prove nothing false. A retired key's end is compared
  with the frame. The state's hash and all stored formats are as they were.
- **Floods.** Every replica now works on every proof, so `Notary` reserves room for each request and for rows of over 256 KiB, gives its
  worker one request at a time, and says that it is busy when it has no room or cannot begin within half of the time left. Such a proof is
  `overloaded`. Long keys count as several ranges, and a request of over 256 KiB is repeated once a second at most: without that, a flood
  of proofs of 1.8 MB of keys made nodes lose touch with their leader.
- **Test.** `DiscreetProofTest`, and `WideProofsTest.soAreThoseThatTheSignersHaveNoTimeFor`, which both fail with format 1. `ExtractTest`
  shows that the rows are the same for a state that holds nothing else. `ForgeryTest` and `RetiredKeysTest` run on both formats.
- **Scripts.** `proof-shows-neighbours` and `large-proof-flood` failed without the fix, and pass, also as controls. `proof-across-upgrade`
  runs beside nodes and the verifier of 0.2.0. `lib/resign.sh` now signs format 2.
- **What remains.** Under cluster version 2 proofs have format 1, which nodes of 0.2.0 need. Every proof shows the row of deployed
  applications, since the read depends on it.
- **Cost.** Verifiers must be upgraded before `stillframe upgrade`. Each replica signs once for each proof, where it signed once for each
  height. Before and after, on five shared cores of a busy machine:

| | Format 1 | Format 2 |
|---|--:|--:|
| A product page with its proof, 12 groups of 3 | 185 KB | 14 KB |
| To answer it, and to check it | 11 and 6.6 ms | 21 and 4.7 ms |
| Proofs a second of 3,000 keys, for 100 callers (`proof-flood-collapses`) | 22 | 57 |
| Proofs a second of 1.8 MB of absent keys, for 90 callers (`large-proof-flood`) | 37 | 5 to 11 |

Absent keys now count toward a proof's 8 MiB. The answering node reserves room for a copy of the keys for each replica, so a proof of
many megabytes of keys needs a larger heap than it did, or is `overloaded`.
