# Zones and spares

**The problem.** A zone was only a label. With hosts listed zone by zone, `init` put each group's majority in one, and its loss failed all pages
(`zone-holds-majority`). Nothing replaced a lost machine, so one restart beside it stopped every group.

## Where the rule lives

`Spread` in `core` has the rules for hosts and for zones. `init`, the commands, `replace`, the controller and the choice of timekeepers all ask it.

| Option | Verdict |
|---|---|
| A zone in each `Seat` | `replace` changes a zone with no epoch, so a node's topology would be stale. The controller would still not know hosts |
| **The host gives the controller each process's place** | Chosen. It is the roster's own, and no format changes |
| Refuse every epoch that breaks the rule | A cluster that breaks it could then not even be mended |
| **Refuse what makes a loss worse** | Chosen. A new label on an old host is never refused |

The controller looks through all the steps that need no new machines, so that a resizing is not refused half way. One exception remains: between 3 and 5
replicas in three zones, one zone holds two of four votes for a moment. Only a change of two votes at once would avoid it.

With three zones, `init` places a set's nodes in the order of their replica numbers, so the first three are always apart. My first version gave the reader's
role to replicas 3 and 4, and then refused to shrink that same cluster.

## How a spare copies with no vote

| Option | Verdict |
|---|---|
| A learner in each group, and then two changes of votes | `Topology` has one size for all groups, used in 77 files. A replica's number would change while it runs |
| `replace`, run by the controller | It gives up the old disk first, so a false alarm costs a copy |
| **The spare copies checkpoints into the seat's folder, and one epoch then moves the seat** | Chosen. It reuses `Transfer` and the move that `layout` has. Consensus is unchanged |

A spare is a shared node that holds nothing. It copies one group at a time, from a follower, and then again what has changed. It has no log, so after the
epoch it is a blank replica with a recent checkpoint, and votes once it has caught up. Since the copy needs no epoch and no row, a false alarm has
nothing to undo. `stillframe spread` uses the same hand-over for a node that runs, and stops that node as `layout` does.

## The steps of a repair

| Step | Class | After a crash here |
|---|---|---|
| Count the silence, in 30 rounds | `Silences` | The first group's followers have the count, and a leader without one asks them |
| Check the guards, and choose a spare | `Repairs` | Nothing is stored |
| Copy | `Copying`, `SpareCopies` | A spare that restarts copies again. One that is no longer asked deletes its copies after 30 s |
| Wish, and begin | `Controller` | The guards are checked again, and the block that begins it checks the hold |
| [Evict the old disks](evictions.md) | `Fencing` | If the old node returns or the spare is lost, an empty epoch ends the records |
| Agree, and announce | `Announcement` | As for any epoch. If the spare is lost now, it is repaired in its turn |

**Why the other nodes must miss it too.** The controller may be the only one that cannot hear a node, and would then evict a replica that works.

## What was measured

Four groups of 3 on three shared nodes in three zones, two readers and two spares, with `repair_after_ms = 15000`. The load was the checked peak mix at 300
pages and 30 updates a second, with 70 MB on each node. All shared three cores of a busy machine. It is one run, and no page was wrong.

| Phase | Failed pages | Bad seconds |
|---|--:|--:|
| A zone is lost, with a node, a reader and a spare | 0.10% | 0 |
| It returns after 10 s. Its nodes start so slowly that a copy begins, and is given up | 0.23% | 1 |
| A machine dies, and is repaired 29 s later | 0 | 0 |
| The leaders' machine dies, and is repaired 27 s later | 0 | 0 |

An earlier run with a tenth of the data lost 2.8% of the pages in the first phase, with 2 bad seconds, and none in the others. Both old machines exited with 78
when they returned.

`RepairTest` has 17 stories, and each of 12 planted bugs fails one (`-Dplanted='A repair.*'`). Three in ten random seeds with three replicas or more have zones, and one in
four has spares. So do the market seeds that lose no majority. Each of three planted bugs in the rule for zones failed within five such seeds, and a repair that does not shut the old node out within eight.

## What remains

1. **The copy is not paced,** beyond one group at a time and the transfer's window. Its cost at the full peak, or with gigabytes, has not been measured.
2. **A spare's code is cold.** If it takes the first replicas, it leads all their groups a few seconds later, as a restarted node does.
3. **A spare that restarts during a false alarm keeps its files** until it next copies those seats.
4. **A node that can send but not receive** is still heard, and so is not repaired.
5. **A spare whose disk fills while it copies** stops, and another spare takes over. It cannot start again until its copies are deleted by hand (bug 2704).
6. **A spare that becomes a reader** restarts once, and has the JVM options of a shared node.
