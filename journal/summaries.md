# Summaries in place of whole tables

## The problem

Every leader got every group's row at each tick, and every follower ten times a second. So the bytes grew with the square of the groups: a simulated group of one replica
sent 414 kB a second among 120, and 2 MB among 1,000. In a round that goes well, all those rows say the same thing.

Sections also took no notice of shared nodes. Groups take the sets of nodes in turn, so each run of 15 numbers touched all ten sets, and all eight hubs of 120 groups fell on two nodes.

## The options

The figures are kB a second for each of 120 groups, from `simulate scale --replicas 1 --readers 0.003 --reads 1 --updates 20`.

| Option | | Verdict |
|---|--:|---|
| Whole tables | 414 | |
| One table for each process | | Not built. It saves merging on a shared node, but no bytes between nodes, and nothing on separate ones. A failed replica would also share its state with its neighbours |
| Send each peer only what has changed | | Not built. Every row changes at each tick, and each sender would have to know what was lost |
| Sum up the seals, and give attestations only to nodes that ask | 227 | A leader whose updates call reads must judge their order, so nearly all of them asked. It also needed a way to notice a missed election, and two kinds of node |
| **Sum up the attestations too** | **83** | Chosen |

## The rule

A *summary* says that every group without a row has sealed some stamp, and has attested some range of frames in one era. A receiver extends the attestation that it holds of such a group, if that
ends inside the range. A group's next spell begins no lower than the last has reached, so the two are then of one spell. Otherwise the receiver has missed something, and asks for the whole table.

The result says less than the group itself did, and so is as true, whoever passes it on. A new leader always begins a spell, so an election cannot be missed either.

Three things must not be summed up. All three were found by reading the code that uses the rows.

- **A seal is evidence of a loss** if its group has no such block. A summary's floor may be no block's stamp, so the table keeps it apart.
- **An attestation that is not ripe** tells the group's next leader how far older pledges reach. A lower figure would be unsafe there, so such a group keeps its row.
- **A witness** needs the names of the blocks that it remembers. It gets those rows, and chases them by their own seals.

Readers still get whole tables, since a page should wait only for the groups that it touches. A cluster of one section, which is up to 16 groups, sends what it did.

A section is now made of the groups that one node leads, so its news reaches its hub within that node. Above 256 groups, sections grow with the square root of their number.

## The result

With the same command, a group among 1,000 sends 145 kB a second, which is 1.75 times as much as among 120. No call failed, and updates took 18 ms at the median in both. The three readers then
handle 47,000 batches a second each, and their reads take 11 ms. That run took 13 minutes of CPU in a heap of 16 GB, much of it to deploy 2,016 shards. Each node still goes through all groups whenever its table changes.

On shared nodes, `simulate scale --shared --groups 12,120 --readers 0.2 --reads 20 --updates 100` gives 810 and 691 kB a group. A thousand groups of seven were not tried.

`SummaryTest` checks that no node ever holds more than a group has said. One random seed in 32 has a cluster of several hubs, and 120 such clusters passed.
