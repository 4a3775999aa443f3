# A signature names its epoch

## The problem

A verifier took any replicas of a group, and as few as had made a majority at any time since the frame. Notes of when a larger majority was binding had to
leave 9 s for reads under way. So the two keys that `replicas 3` removed certified those 9 s ([bug 134](bugs/bug-134-former-keys-sign-proofs.md)).

## The rule

A replica signs only while it votes, and names its epoch. A certificate needs a majority of that epoch's voters, at a frame that the epoch can have had.

- `SignatureCollector` keeps the signatures of the newest epoch that any signer has named, and asks the others again. A node sends its epoch ahead of any other message, so they soon agree.
  The signers say how many make a majority, so a node that is leaving, and keeps its old list, can still prove its last reads.
- `Signers` is the history in `cluster.toml`. A change of the votes is written with its entry, and both are in what the first group agrees on. So there is no epoch without its voters, whenever a command is killed.
- An entry ends once every group has committed under the next. A replica that seals a later frame has heard that from its leader, so no honest signature is cut off.
- A shrinking first waits until no read can have a frame from before the command. Without that, the two replicas that *stay* would certify the same 9 s under the later epoch.
- `replace` begins no epoch, since it must work while no group has a leader. It notes a first frame for the new key with the change, and a last one for the old key
  before it writes the new folder. A rewrite of the file never drops such an end.
- Formats 1 and 2 hold only up to `old_proofs_until`, which the upgrade notes, and only with keys from before it. A cluster that began under version 4 takes none.

## Options

| | Why not |
|---|---|
| Name the epoch, and note no frames | A retired majority, such as 3 of 5 of which two have left, would sign any later frame under its own epoch |
| Sign each frame under the epoch that it had | Replicas take an epoch at different moments, so some frames would have no majority of either |
| List each epoch's keys | 54 KB for each step at 120 groups of 7. The number of votes and each key's span say the same |
| Make `replace` an epoch | It could not repair the first group, which agrees on epochs |
| Refuse an epoch that is later than the verifier's file | Each `reader add` would break every verifier, and a forger would name the file's epoch |
| Keys that evolve and erase their past | It would end forgery of old frames with stolen keys. It was not tried: a copy of a disk keeps the past |

## What remains

A majority of one epoch's keys can forge that epoch's frames for ever. [The manual](../docs/call/proofs.md#when-nodes-change) has the margins around an epoch.

## Cost

A proof has 10 more bytes for each group. A shrinking that lowers the majority takes 9 s longer. Verifiers must be of this release. Nodes no longer make proofs of format 1.
