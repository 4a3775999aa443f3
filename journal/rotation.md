# Rotating keys

A node could not start with two authorities in `ca.pem`, and `cluster.key` could change only by backup and restore.
Certificates last until 9999, so that a wrong clock cannot cause an outage. Trust must therefore end without a clock.

## How new keys reach the nodes

| Option | Verdict |
|---|---|
| Send them over the admin API or the links | No copying, but whoever holds the old keys may learn the new, and nodes would write outside `data/` |
| Files, and a rolling restart for each step | Three restarts of every node for one rotation |
| Files, which nodes read each second | Chosen. The command waits for each node's fingerprint of its files before the next step |

The steps are: all accept the new, all use it, all refuse the old. The handshake's bytes are the same as before: a proof
is tried against each accepted secret. When trust narrows, each node remakes its links over 8 s, since a link that stayed
open would keep the old key's holder in.

## Old certificates

A list of revoked serial numbers grows, and must know every certificate that was ever issued. An edition at the top of
the serial number needs one integer on each node. Neither reaches HTTP clients, so only a new authority ends their trust.

## Old tokens

Refusing them would fail the next call of every client that was idle during the rotation. Accepting them for ever would
let the old key's holder name future frames. So a retired key vouches only for frames up to 2 s after its last use. A
token of the current key costs what it did, plus one volatile read.

## The cluster's name

Data folders, proofs and the register of epochs name the cluster by hashes of its first secret. That secret stays in
`cluster.key` as `founding`, so none of those formats changed.

## Measured

With 3 groups of 3 on four shared cores, the authority's second half took 9 s, certificates 9 s and `cluster.key` 11 s. One client
that never retried made 3,369 calls meanwhile: none failed, the p99 was 37 ms and the slowest took 109 ms.
