# A clean restart keeps its vote

**The problem.** A restarted replica had no full vote until a majority of the others had let it join, since its disk might be an old copy. So one lost
machine and one clean restart, as by a patch job, stopped every group of 3 until an operator came (`restart-beside-lost-machine-stops-cluster`).
[Bug 38](no-fix.md#38-a-group-of-three-stalls-while-one-replica-is-down-and-another-has-restarted) shows that nothing on that disk can help.

## The rule

Consensus was already safe for a process that is paused, even if a copy of its disk runs meanwhile: `Joins` tells every later quorum that it has a
successor. So a clean restart is made the same as a pause. All that needs adding is that a process wakes only once.

1. The stopping replica falls silent, and leaves a *baton* with one peer. It names the vote, the end of the log, and where the process had joined.
2. The peer keeps it in memory, and gives it to one process, which found that vote and that log on its disk.
3. That process counts at once, under the old one's join, and with all that the old one knew of other joins. It serves only once it has caught up.

| State | Owner | After a crash |
|---|---|---|
| The baton, and who has claimed it | One peer's memory, `HeldBaton` | It is gone, and the replica joins as after a crash |
| The offer under which a baton is taken | The same. It ends with the first claim | A late copy of the deposit matches nothing |
| What the disk held at the start | The claimant's memory, `Batons` | The next process claims for itself, and gets only an unclaimed baton |

## The model

`BatonModelTest` explores every order of clean stops, crashes, claims, joins and commits, with any majority connected, and any number of disks put back.

| Replicas | Clean stops | States | Loss |
|--:|--:|--:|---|
| 3 | 4 | 46,927 | None |
| 5 | 2, or 3 with `-DmoreStops=1` | 7,615, or 223,209 | None |
| 7 | 2 | 34,969 | None |

Each took under 3 s. The model takes Raft as sound, and has no messages, no changes of size and no two processes of one replica at once. `RandomFaultsTest` has the
messages, with replays, and the simulator has the changes.

## The options

| Design | Verdict |
|---|---|
| Any peer's word, or a baton with two peers | Loses an entry in groups of 3, 5 and 7. The same disk claims once from each |
| A baton with each peer, which counts only in a quorum with the peer that granted it | The same, in six steps. [No rule survives the loss of either peer](no-fix.md#3410-a-machine-is-lost-during-a-clean-restart) |
| The peer keeps it on its disk | The same. That disk comes back with a spent baton, and only one disk is ever old at a time |
| A baton that is not spent, or is good for any disk, or a replica that votes after leaving it | The same |
| A later process cancels it only if the holder hears of that | Safe for 3, and loses an entry for 5 and 7. The later process joins without the holder |
| A later process must reach the holder before it counts | Not modelled. An empty disk does not know the holder, so every join would need every replica |
| The baton leaves out the other replicas' joins | Safe for 3, and loses an entry for 5 and 7 |
| A random number on the disk, which the peer compares | Not built. It needs a file, a format and a sync. It also vouches for a log that went back without that file, as a shared node's journal can |
| **The vote and the log's end, in one peer's memory** | Chosen. It stores nothing, and adds six messages |

A leader that began to let the new process join would make it its own successor, and so void its baton. So a leader that has heard a replica's farewell
gives its next process a second to claim. After a crash it does not wait.

## It does not end bug 2200

After a stop of the whole cluster no process runs, so no baton is left, and a group that has lost a machine still cannot answer as a witness. A baton on
the holder's disk would last, and is the second design above. Two such disks from one moment would also vouch for each other, which is the very case that
[witnesses](witnesses.md) are for. A rolling restart now works beside a lost machine, so repair the machine first, or restart in turn.

## What was checked

`CleanRestartTest` and `CleanRestartsTest` have a story for each rule, and each of 13 planted bugs fails one (`-Dplanted='Batons.*'`). In random and market seeds,
half of the clean stops come while a minority is cut off, and half of the ambushes put back the disks of a clean stop. 150 random and 60 market seeds passed, and so did
the 28 among the first 5,000 whose groups of 3 meet ambushes and at most one other fault. A baton that is never spent failed one of 17 of those (seed 1662).

`cluster-looks-after-itself` ran once on 8 cores: three groups of 3 on shared nodes in three zones, two spares, a repair after 20 s, and the checked mix at 100 pages
and 10 updates a second. None of 12,286 pages was wrong, and no update was lost.

| Step | Until every group served on the nodes that should run | Failed calls |
|---|--:|--:|
| A zone is lost | 2 s | 0 |
| It returns | 6 s | 0 |
| A machine dies | 2 s | With the next step |
| Another is restarted before the repair | 7 s | 350, since no majority ran |
| The first repair | 26 s more | 0 |
| A third machine dies | 2 s | 0 |
| The second repair | 26 s more | 0 |

In `restart-after-lost-machine-stops-all`, on 5 cores at 300 pages a second, updates paused for 6.2 s, and nothing failed 30 s later.
On two busy cores neither script could finish: a node took up to 49 s to start.

## What remains

1. **A crash beside a lost machine still stalls a group of 3,** until the spare or the machine is back. A repair needs a majority that has caught up, so no spare ends that.
2. **The holder must run from the stop to the claim.** If it is the machine that dies, or restarts too, the stop was as a crash. A second holder is unsafe.
3. **A baton is as strong as a paused process, and no stronger.** Say that an unclaimed one's holder is cut off, the others go on by a forced election, and the
   disk of that stop is then put back beside the holder. The two elect, as the holder and a paused replica would. So do an old disk and a holder that has itself come back with its old memory.
4. **A node votes until its last call has ended, or for 7.5 s.** Its batons then have 1.5 s. Until 0.7.0, [a client that took nothing](bugs/bug-3303-stalled-client-costs-the-batons.md) could keep it from leaving them.
   Beside a lost machine, both other nodes kept their votes so, in turn.
