# Evicting a disk, and letting repairs go first

**The problem.** Three pieces of code shut a disk out, and each rested on a time or on silence. One stall and one lost disk cost 20 of 20 acknowledged
updates ([bug 3360](bugs/bug-3360-late-epoch-evicts-only-copy.md)). And a begun change kept every repair waiting ([bug 3361](bugs/bug-3361-begun-change-blocks-repairs.md)).

## The rule

A group stores an `Eviction` in its state. `Copies` lets its leader certify a height only if a majority has synced it without the evicted disks.
Nothing is acknowledged before it is certified, and nothing is certified before it is applied, so no leader can miss a record.

| Option | Verdict |
|---|---|
| A longer fence | Any time can be outlasted, since a stored epoch never lapses |
| A new kind of entry, which takes the vote away in Raft | Checkpoints would have to carry it. A sibling that restarts just then could not join, though the old node is back |
| **A row, which limits certification** | Chosen. Elections and commits are unchanged, and checkpoints carry it as any row |
| A second record to end it | The group may need the new replica to certify that record |
| **It ends with its epoch, or with its machine** | Chosen. The leader first commits an entry that the old disk cannot have had |

The controller writes that a move has begun, has the disks evicted, agrees on the epoch, and announces it. So an epoch that may have been stored is never in
doubt, and a move that is given up before that ends its records with an epoch that changes nothing.

**What it costs.** Between the record and the epoch, a group of three cannot bear another loss, even if the old node returns. That cannot be avoided: the
node that was lost may be a controller that has stored the epoch. `replace --force` of the lost node ends the wait, with no loss if that machine is really gone.

**`replace` in a group with no leader** cannot store a record. Such a group acknowledges nothing, so the command goes on if a majority of the others has synced
every update. Otherwise it needs `--force`. To ask for that always would have taught operators to skip the fence whenever a node crashes beside a lost one.

## Repairs go first

| Option | Verdict |
|---|---|
| Suspend the change, and resume it | It needs a second row, and so version 7. An addition's epoch would have to be made anew, with new folders |
| Agree on the repair's epoch under the other wish | A false alarm would have to remember to end its records |
| **End the change, as an operator could** | Chosen. It uses only rows and wishes that 0.6.0 knows, so it works before `upgrade` |

An agreed epoch is never forgotten, since a former controller may have stored it. A later one takes it back, and the nodes skip the first. For votes, the
epochs before and after are equal, so all three have overlapping majorities.

An addition whose new node is lost looks like one whose node has yet to start. It waits until it is undone, or a repair is due.
So does a resizing whose new node the controller has never heard.

## What went wrong

- The first version built a handover on its own empty epoch before that had begun. An existing story of power cuts caught it.
- At first a spare replaced a new replica that was merely started late, and its resizing was dropped. The control of `resize-blocks-repair` showed it.
- The table of deaths found that a new group never elects if one of its nodes dies between its founding and its first election. It is now removed again.
- A forbidden repair and a move both name suspects in one roll call, and would have starved each other. The repair now leaves it alone for 6 s.
