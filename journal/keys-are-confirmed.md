# A change of keys counts once the nodes have taken it

The keys have since [moved into the cluster](keys-in-the-cluster.md), which replaces what this says of other hosts.

## The problem

`key revoke` edited `cluster.toml` and exited with 0. Nothing checked that any node read the result. Bugs
[500](bugs/bug-500-revoked-key-kept-working.md) and [501](bugs/bug-501-revoke-deleted-neighbour.md) showed two ways in which that went wrong. A copy that
never reached a host, or a file that a node could not parse, gave the same silent result.

## The rules

1. **A node owns the fact of which keys it accepts.** `KeyCheck` asks each one, and a command succeeds only if every answer matches the file.
   `status` makes the same comparison. The commands keep no state of their own, so after a crash `key check` gives the same verdict.
2. **A rewrite changes a file's text and nothing else.** `TextFile` is the one writer. After a crash it reads as the old text or the new.
3. **An edit changes only the entries that differ.** `TomlEdit` makes each step in the text and in the parsed values, and refuses a text
   that does not parse to those values.

## Options

| Question | Option | Verdict |
|---|---|---|
| How to ask | A gauge in the admin's status | It needs the admin key, which may be the key that is changing |
| | `GET /v1/keys`, with no key needed for the fingerprint | Chosen. The fingerprint is a hash of hashes of 256-bit keys. Names and problems go only to the admin key |
| Other hosts | Send the keys to the nodes, or replicate them | A second source beside the file, and a node that is down still misses them. Not built |
| | Name the nodes whose copy differs | Chosen. An old file still brings a key back on its node, and `status` then says so |
| No node answers | Always fail | Keys could not be prepared before the first start |
| | Always succeed | An operator who is cut off would believe a revocation |
| | Succeed if the folder shows that the cluster never began, or that all its nodes run from it on loopback and none listens | Chosen, in `Dormancy` |
| Hard links | Rename a draft | It cuts the link, so a node that reads the other name keeps the revoked key |
| | Write in place | A loss of power can tear the file |
| | Write in place, with both texts in a file beside it | Chosen, only where a rename would lose something. A reader takes the new text only if the file is a mixture of the two, so a later edit or copy stands |
| TOML | Write the whole file from its values | It loses comments and order |
| | Search for the hash with a pattern | That was bug 501 |
| | Find the entries' places with a scanner, and check by parsing | Chosen. Jackson's parser gives no positions |

## A call that is on its way, and a node that starts alone

Bugs 2107 and 1413 had one cause: a key was judged once, by one node, on what that node happened to know.

| Question | Option | Verdict |
|---|---|---|
| A call that a link or a leader holds | Wait out the longest deadline | It took 8 s, and a slow link outlasted it. Removed |
| | The leader takes only keys that it has | A new key would fail until its file had reached every leader |
| | Send a hash of the key with all its terms, and refuse one that the leader has dropped | Editing a user's rate would fail updates until the file was on every host |
| | Send 8 bytes of the secret's hash. The leader refuses a key that it knows to be gone, or to lack the right | Chosen, in `KnownKeys` |
| Who vouches for a starting node | Any peer | Two nodes with old or empty disks would vouch for each other |
| | All peers, a peer that is vouched for, or a ready replica | Chosen, in `Membership`. Consensus already decides when a group can have forgotten nothing |
| How an operator reaches such a node | Restart it with a flag | `status` would fail just when it is needed, and the flag would let every caller in. Kept as `--trust-own-keys`, for groups of one |
| | Commands show that they hold `cluster.key` | Chosen, in `OperatorProof`. Whoever has that can act as a node anyway |
| How `upgrade` reaches waiting nodes, which have no links | The same | It stopped the documented steps in the middle of their outage, since an operator need not keep that file. Kept for when a node is down |
| | They take their own file's admin key | A revoked key could make a node with an old folder go on, which cannot be undone |
| | The command gathers a keyed hash from each node, and shows their XOR | Chosen, in `KeyAgreement`. An upgrade needs every node anyway. A waiting node's findings and keys need that agreement too |

## Limits

- A majority of a group with old disks and old files, which the group takes for sound, vouches for those files' keys.
- A copy of the folder from which nothing has ever reached a node looks like one that was never started. If every node is out of its reach, `key add`
  succeeds there, and a revocation needs `--never-started`.
- After a loss of power in the middle of a write in place, only the name that the command used has the copy beside it.
- The simulator has no files and no commands, so these rules are tested on real processes.
