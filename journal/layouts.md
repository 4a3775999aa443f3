# Shared or separate nodes, and the way between them

A voter's cost is mostly its process: its wake-ups, sends, syncs and compilers. A node can therefore hold replicas of many groups. The price is that its
death is an election in each group that it led. So `init` and `bench` need a default, and an existing cluster needs a way to the other layout.

## The default

Shared nodes are the default wherever a node would hold two replicas. Clusters of up to 36 replicas on loopback keep a node for each, since outside
programs rely on folders such as `g0-r0` there.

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
