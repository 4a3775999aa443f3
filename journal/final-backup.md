# Growing by a final backup

## The problem

A group's old disks, with their `cluster.toml`, are exactly those of an honest power cut at the old size. Nothing that `replicas` writes later
reaches a copy that was made earlier. So if all of them return and no newer node reaches them, they serve, and what they acknowledge is lost.
The promises allow a minority's disks to be old copies. [Bug 40](bugs/bug-040-old-sole-disk.md) showed that for 1 of 3, and
[bug 480](bugs/bug-480-old-disks-of-an-earlier-size.md) for 3 of 7.

## The rules

1. **No earlier size becomes a minority.** `replicas` refuses more than twice the smallest number of votes that the groups have had, and any growth from one vote
   (`NextEpoch.mostReplicasAfter`, `GrowthLimit`). The history is that which [proofs](signed-epochs.md) keep in `cluster.toml`.
2. **From the block with the row `FinalStop` on, a group runs no update, message or timer.** The row is replicated state, so it outlasts restarts and leaders.
   `BlockBuilder` asserts the rule. Only `Restoration` deletes the row.
3. **A final backup is finished only if every group's copy has the row.** So it holds all that its cluster will ever acknowledge, whatever the command saw, and in
   whatever order the groups stopped. A kill at any step leaves some groups stopped and a folder with no manifest, and the command starts again from the top.
4. **The new cluster's clients cannot reach an old disk.** Its secret, keys and authority are new. Without TLS a call has no key, so `restore` refuses the old ports.

The stop cannot be undone, so the command first takes, checks and deletes an ordinary backup. A full disk then shows while the cluster still runs.

Stopped groups cannot finish a deployment, so they must all stop on the same releases. The command waits for that, and a group does not stop while it is reserved for
a deployment or a drop ([bug 560](bugs/bug-560-stopped-cluster-cannot-rejoin.md)).

An update is refused as `stopped` only after its receipt has been looked for, so the refusal is final and a retry gets its first reply.

## Options

| | Why not |
|---|---|
| An operator confirms each restart of a sole replica | A restart may cost time and nothing else |
| `replicas` does the backup and the restore itself | It cannot start nodes on other hosts, or give clients their keys. An irreversible stop should be asked for by name |
| Refuse only groups of one | 2 of 5 and 3 of 7 lose updates in the same way, within the promises |
| Shut the old nodes' ports, and then back up | A restart opens them, and a group would go on with its messages and timers |
| A flag in `cluster.toml` or the roster | It is not ordered with the log, so the backup could not show that it came after the stop |
| Refuse reads too | A stopped cluster's answers are still true of it, and keep pages up during the move |

## Other ways to gain peers

| Route | What happens |
|---|---|
| Shrinking to 1, and growing again or undoing it | Refused from the moment that one replica votes |
| A growth that 0.3.0 left unfinished | `upgrade` refuses until that release has finished or undone it. At one vote this rule would refuse it too |
| `replace` | It refuses a sole replica, and adds no seat |
| `bootstrap`, `force-election`, `dev`, `group add` | None changes the size. `dev --replicas` refuses a folder of another size, and new groups have the cluster's |
| An edited `cluster.toml` | A node refuses it under the same epoch. With a raised epoch and invented nodes, a sole replica sets its files aside, or keeps the only vote |

A stopped cluster still takes changes of its nodes, since the backup may have to do without a dead group. It also takes the jar that it runs, with any `--erase` that it has done, which a
group that has lost its majority may need. All other deployments, drops, moves and changes to messages are refused, or they would be acknowledged and left behind.

## What stays for clusters that grew under an earlier release

Their old disks have an old format, and such a node serves nothing until `stillframe upgrade` has rewritten its file. That closes bug 40 unless the
host also has the old release, or an operator upgrades the old file. For the second, the 2 s of listening and the setting aside of an outgrown disk stay. They are also how
such a disk rejoins beside the present file. The first cannot be reached by any new code: only a final backup ends it.

## Cost

With two groups on loopback, in one run each on a busy machine:

| | 216 KB | 191 MB |
|---|--:|--:|
| The command's start and the trial, while updates go on | 1.8 s | 4.8 s |
| From the stop to a checked backup | 0.4 s | 2.5 s |
| `restore --replicas 3` | 1.7 s | 2.3 s |
| Starting the six new nodes | 8.5 s | 8.7 s |

Growth past the limit stops updates for a backup, a restore and a start, and needs new keys. A cluster of three that may want seven must begin with at least four.
