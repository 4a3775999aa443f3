# Upgrading by one restart of the whole cluster

This is the way up to 0.6.0. Later releases [need no pause](upgrades-with-no-pause.md).

## The problem

0.3.0 ran beside 0.2.0 until `stillframe upgrade`. That took 63 comparisons with the cluster version, and 22 bugs existed only under the
old one. The next changes to ordering, the log and the checkpoints would each have had to be written twice.

## The rule

A node runs under one cluster version, and refuses links of any other. On an older disk it prepares new files beside the old, and waits.
`stillframe upgrade` decides once every node has prepared. [The manual](../core/FORMATS.md#converting-a-disk) has the steps.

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

### With most of the peak's data

0.3.0 filled 12 groups of 3 with `bench peak.toml --fill-only --scale 0.7`: 216 MiB a group, on 36 nodes without TLS. Each had `-Xmx1100m -XX:SoftMaxHeapSize=700m`, and the
two voting readers `--store-mb 3000`. The fill peaked at 43.5 GiB of resident memory, which was all the room there was, so scale 1 was not tried.
The machine's 32 cores were shared with other work, the nodes had a low priority, and the load average was 40 to 98. `stillframe prepare` was not run. 0.4.0 was the package of `305d2a557`.

`upgrade --check` took 150 s, and listed five undeclared tables of 0.3.0's Quillmarket. A first attempt went on regardless, and `upgrade` refused with nothing changed. The nodes went back
to 0.3.0, which deployed 0.4.0's jar of Quillmarket. The check was not repeated. The second attempt is the one timed here.

| Seconds from SIGTERM to all nodes, one run each | All had exited | A `fresh` product page was served | All answered `/v1/ready` | Target |
|---|--:|--:|--:|--:|
| The upgrade | 1.9 | 40.6 | 61.7 | 60 |
| A restart of all, 27 s after that | 1.8 | 29.0 | 49.5 | 30 |

Both targets are met by the first page, and missed by the readiness of every node. In the upgrade, the two readers were the last nodes. In the restart, the one whose log was read took 39 s to copy 2,037 MiB.
The page was asked of a reader, with 0.2 s between tries of up to 2 s. No update was sent during either pause, so the pause of updates was not measured.

After each pause, the package's `bench` played 500 pages a second, for 8 s after a warm-up of 10 s. It checked 4,236 and 4,235 pages, and none was wrong. The second run passed.
The first failed one rule of latency: 2 of 185 pages that followed a write took over 30 ms, and at most 37 ms.

## Tests

`ConversionTest` and `ReleasedFormatsTest` use the recorded data. With the real releases, `refusal-leaves-the-old-release` goes back to each
of the three, and `killed-at-each-step-of-conversion` kills a node at its renames and deletions. The simulator has no files of an
earlier release, and sees a conversion as the restart that it is.
