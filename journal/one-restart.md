# Upgrading by one restart of the whole cluster

## The problem

0.3.0 ran beside 0.2.0 until `stillframe upgrade`. That took 63 comparisons with the cluster version, and 22 bugs existed only under the
old one. The next changes to ordering, the log and the checkpoints would each have had to be written twice.

## The rule

A node runs under one cluster version, and refuses links of any other. On an older disk it prepares new files beside the old, and waits.
`stillframe upgrade` decides once every node has prepared. [The manual](../docs/formats.md#converting-a-disk) has the steps.

Two invariants carry it:

- **A node goes on only with files that its own process prepared**, under the folder's lock. No old release can have run in between.
- **The new files hold the same vote and entries as the old.** So a conversion is a restart, and nodes of two releases are two sides of a partition.

The wait for all nodes is therefore not what keeps data safe. It keeps the way back open. Suppose that a node has prepared, and is taken back to
the old release just as the others are told to go on. It may run there, and even take updates with a majority. At its next start on the new release it prepares again from what it
then has. The others are only replicas that are behind, and a restarted replica has no full vote until it has caught up.
`prepared-node-goes-back` does that on real processes. A later conversion that merges or drops log entries would break the second invariant, and with it this argument.

## The options

| Question | Taken | Not taken, and why |
|---|---|---|
| Who decides? | The command | The nodes, once all have prepared. The point of no return would be the start of the last node, nobody could confirm empty shards, and it needs a protocol among nodes that serve nothing |
| Stale prepared files | Never reuse them | A fingerprint of the old files. It saves one preparation after a kill, and must foresee every write of three releases |
| What makes an old release refuse the disk? | `data/roster.toml` | The identity, which 0.1.0 does not read. A marker of its own would need a second write, and the old release could run between the two |
| Does the epoch rise? | No | With a new epoch, an old `cluster.toml` or roster would contradict one from a change that the old release made after going back |
| A dead node | Holds the upgrade up | An option to leave it out. After a full stop its group waits for it anyway, and it can be started on an empty disk |
| How does a late node learn of it? | By a link to any peer, or from its `cluster.toml` | Only by the command. A disk that returns at night would wait for an operator |
| After going on | Restart in place | Go on in the same process. With the restart, every upgrade takes the path that a kill would, and the node begins with a clean heap |
| Undeclared tables | `upgrade` refuses, unless told `--declare-later` | Leave them to the check. Whoever skipped it would lose the way back and the service's updates at once |
| Check the new files? | Open them, and replay the log | Only copy them. That would load the state once and not twice, but damage or an unloadable jar would show after the way back had closed |

An empty disk beside an old `cluster.toml` waits too. Otherwise it would run at once, and its links would tell the waiting nodes to go on.

## What it costs

These runs came before the fix of [bug 510](bugs/bug-510-upgrade-reads-part-of-log.md), since which a preparation replays the whole log. The pause may be longer now.

Two groups of three under TLS held 1.6 million rows, or about 100 MB on each disk. All nodes and the clients shared four cores of a busy
machine. Clients sent keyed updates throughout, and each got every count right. Those that read the rows back found all of theirs. Each figure is of one run.

| Cluster | Step | A client's longest wait | From the first stop until all nodes were ready |
|---|---|--:|--:|
| Six nodes, two of them readers | The upgrade from 0.3.0 | 28 to 33 s | 37 s |
| | A restart of all, with no conversion | 18 to 19 s | 29 s |
| Two more nodes as readers | The upgrade, with one replica's disk lost in the pause | 33 to 41 s | 45 s |
| | A restart of all, with no conversion | 20 to 21 s | 34 s |

Stopping took 5 to 6 s, and the preparation of the one node that was timed 4 to 5 s. `upgrade --check` took 17 s and 25 s under that load.
The pause has not been measured with the peak's data.

## Tests

`ConversionTest` and `ReleasedFormatsTest` use the recorded data. With the real releases, `refusal-leaves-the-old-release` goes back to each
of the three, and `killed-at-each-step-of-conversion` kills a node at its renames and deletions. The simulator has no files of an
earlier release, and sees a conversion as the restart that it is.
