# Shared or separate nodes, and the way between them

A voter's cost is mostly its process: its wake-ups, sends, syncs and compilers. A node can therefore hold replicas of many groups. The price is that its
death is an election in each group that it led. So `init` and `bench` need a default, and an existing cluster needs a way to the other layout.

## The default

Shared nodes are the default wherever a node would hold two replicas. Clusters of up to 36 replicas on loopback keep a node for each, since outside
programs rely on folders such as `g0-r0` there.

Both layouts ran in turn, three times each, with TLS and one reader apart. They had four cores of a busy AMD EPYC machine, which the generator shared. No page
was wrong. Separate nodes filled those cores, so their times show a shortage of CPU, and not what a fault costs by itself. The runs are short, so compiling counts for much.

| 6 groups of 3, 500 updates a second | 3 shared nodes | 18 separate nodes |
|---|---|---|
| Voters' cores | 1.26, 1.39, 1.46 | 3.36, 3.14, 3.09 |
| Updates' p99, ms | 79, 37, 38 | Unanswered, 1,868, 1,188 |
| Peak memory, GiB | 3.6, 3.9, 4.0 | 7.5, 7.3, 7.6 |
| Runs that passed | 3 | 0 |

`bench workloads/updates.toml --groups 6 --replicas 3 --readers 1 --readers-apart --tls --scale 0.01 --rate 5000 --warmup 30 --seconds 15 --layout LAYOUT`

| 4 groups of 3, 1,000 pages a second, with every leader struck | 3 shared nodes | 12 separate nodes |
|---|---|---|
| Voters' cores | 1.19, 1.18, 1.05 | 2.81, 2.72, 2.84 |
| Updates resumed after a kill, ms | 301, 327, 243 | 786, 1,286, 615 |
| The same after a freeze | 489, 388, 361 | 805, 776, 1,323 |
| Calls that failed at other nodes | 0, 0, 0 | 0, 2, 22 |
| Runs that passed | 3 | 1 |

That is `faults.toml` cut to 50 s, with two faults of 5 s in place of its own: `kill` at 5 s and `pause` at 30 s, each with `who = "leader"` and `group = "all"`.
So both layouts lose one replica of every group. The death of one separate node, which costs only its own group, was not compared.

On a quiet machine with 32 cores, 12 groups of 7 at 60,000 pages a second took 3.1 to 3.7 cores for shared voters, and 8 to 9 for separate ones.

## Sets

Shared nodes come in sets, with one node for each replica number, and a group lives on one set. Any placement would do for consensus, as in TiKV. Sets were chosen
because a minority of a set is a minority of each of its groups. So a rolling restart, a fence, a change of size and the benchmark's faults keep the reasoning that
they had for one group. The cost is that a number of hosts which is no multiple of the replicas needs several nodes on each.

A held replica has its node's address and signing key. `Roster` derives both from the node, so `replace` changes one entry, and two rosters that merge in
either order agree.

## Changing the layout

| Option | Why, or why not |
|---|---|
| Move the folders while the cluster is stopped | It copies nothing. But it needs an outage and a command on every host, and an old folder that starts again is a second copy of a voter |
| A final backup, and a restore | It works, and is the way for groups of one or two. Updates stop, and every key and token changes |
| Add the new replica before the old one leaves | No group is ever a replica short. But replica numbers would change, and votes and proofs name them |
| **Give one replica of every group to new nodes, in an epoch** | It needs no new rule in consensus: the new node is the replica's next generation, as after `replace`, and blank. The same code goes both ways, and to more hosts |

Only the last was built. Unlike `replace`, it gives up a disk that is sound. An update that only that disk and one other had would then not survive the loss of the other. So
the old nodes stop first, which can be undone, and the epoch is proposed only once the other replicas are level.

A node that starts beside the file of an unfinished command normally holds that epoch back. It cannot hold back a move, since the file no longer has the
old machines. That is safe, because a move changes no vote.

## A new group on running nodes

Its replicas could start blank, and be founded by a forced election. But that keeps the group apart until it has rejoined the others. Instead the command
sends each node the group's first data before it announces the epoch. It sends none once any node has that epoch, so a disk that is lost later stays blank.

## What failed on the way

The scripts in `system-tests/src/test/scripts/shared-nodes` run each command on real processes, under a client that checks every sum. They found these:

- A shared node could not restart, because the check for files of 0.1.0 read its journal as a log.
- About a minute after `group remove`, the journal synced the removed replica's closed folder, which ended the node.
- A rotation waited for held replicas to report keys, and a command failed as it ended one key for several replicas.
