# Changing who is in a running cluster

**The problem.** A cluster's shape was two integers in a file, and 24 files did arithmetic on node numbers. Nothing could be
added later. Worse, nothing noticed an edit: with `groups` changed from 1 to 2, stored users were "not found" and all was healthy.

## Where the list of nodes lives

| Option | For | Against |
|---|---|---|
| Configuration entries in each group's Raft log | The textbook way | Readers with no vote, and every other group, need the list too, and have no such log. Recovery, checkpoints and state transfer would each have to carry it |
| A group that holds it for all | One order of changes | A new node must know the list before it can ask for it. That group's loss would stop changes that have nothing to do with it |
| **Numbered epochs that travel on the links** | Links already sent replacements ahead of any batch. No change to the log | Nothing elects the one who decides |

I chose epochs. Quorums change by one vote, and the next change waits until each group has committed an entry under the present epoch.

## Who decides an epoch

[The controller](controller.md) has since taken the commands' place in this section. At first nobody did. The command wrote its file, and told one fixed node before the others. Nodes that leave were told before even that one, so
when two operators removed different groups, the refused command still ended its group. A restart with a refused file split the cluster too.

| Option | For | Against |
|---|---|---|
| Paxos among the nodes, run by the command | Needs no leader | A second consensus, whose promises a lost or old disk would forget |
| Every group commits the change | No group is special | Two commands can each win some groups, and any group's outage stops all changes |
| **One row in the lowest group's log** | Raft, with its rules for bad disks, and 60 lines | That group needs a majority, even to be removed |

The epoch after a list is decided by that list's lowest group, so the duty passes on when that group goes. The row holds the whole next list and the
command's name. Holding only a hash would have wedged the cluster if the winner's folder were lost. Nodes do not take the list from the log by
themselves, because a new group must run before replies begin to wait for its seals.

A group must retire before its removal is proposed, since retiring may be refused and an agreed epoch cannot be. A reservation of the epoch would have
outlived a killed command. So a retirement names its epoch, and lapses once the group sees a later one. My first design read that epoch from the
leader, and then the loser's next poll retired the group afresh.

Version 2 has no such row, and its leaders cannot read the command, so this release's commands change nothing there but the version.

`replace` does not use the row. It must work in a group that has no leader, which may be the lowest. It tells the slot's siblings one by one
before anyone else, and any two fences share one of them, so only one of two commands goes on. If the two see different siblings as down, those
may differ until the command is run again.

## Old folders and disks

`init` wrote a vote and a first log segment, and the node went on in those same files. A second copy of its folders overwrote both on every host, and
the cluster came up empty and healthy. A marker file could have noticed that, but only after the loss. Now a running replica uses neither name, so the
copy is harmless. The log leaves segment 1 at the first start, which also protects folders that earlier releases wrote. A copy that deletes `data/`
leaves no witness on the host, so `deploy` deletes the first votes in the operator's folder, and later copies of it are blank.

A disk from when its group had one replica is a whole group by its own account. It led at once, before its peers' next dial, and acknowledged updates
that the group never had. It knows nobody to ask, so it can only listen: 2 s covers a peer's connection timeout and longest backoff. That is the one
place where safety rests on time. An answer from another group ends the wait, but only from a node that is past its own: all the groups of
one host may have gone back together. If it has led alone, its terms may outrank the real group's, and marking it blank is not enough, since a blank replica
with the best log still wins. So its files are set aside.

## Arrays that outlive a topology

The options were to rebuild a node's protocols at each epoch, to give each a listener, or to leave room. Lanes read these arrays without
locks, so room won: twice the groups and nodes at the start, and at least 64 and 512. A node whose cluster outgrows that restarts itself. A name that
comes back gets its old number with a new generation, so proofs need no new way to name their signers.

## What growth costs the calls

Quillmarket at scale 0.02, 4,200 pages and 400 updates a second, under `dev` with 3 groups of 3. Nodes, commands and the generator shared
8 cores of a machine that was busy with other work. In 110 s: `reader add`, `group add`, `replicas 5`, `replicas 3`, `group remove`,
`reader remove`. One run each, and no page was wrong in any.

| | Failed calls | Worst second's p99 as the group joined | As the replicas joined |
|---|--:|--:|--:|
| Announce once the new nodes run, and a new group has a leader (`082e194`) | 248 | 367 ms | Over 1% failed, in 2 seconds |
| Wait until the group is ready, and start nodes one by one (`1fa640f`) | 24,780 | Over 1% failed | Over 1% failed, in 8 seconds |
| Announce replicas at once, ask only those that vote, and end the dialling backoff (`863784e`) | 0 | 63 ms | 251 ms |

The machine was busiest during the second run, so it does not show that its change did harm. But it did show my wrong guess. I had treated all
new nodes alike: start them, then announce them. That is right for a group, whose seals every reply awaits, and for a reader. For replicas it
made all eight copy their state in the same second, while fetches and feeds were already choosing them. The third run changed three things at
once, and I do not know each one's share. In the simulator, where code is never cold, no call takes 100 ms during either change (`GrowingTest`).

## What else went wrong

- **A removed group stopped sealing a second before the others heard**, so they would have waited for it. It now turns clients away at once, and seals for 3 s more.
- **A deployment missed a group that was being added.** Its nodes then waited for ever for a jar. A seed found it. The command now compares applications after the
  announcement, and a deployment starts again if the groups change under it.
- **Refusing unknown nodes was too strict.** A replica with an empty disk, and a file from when it was alone, refused its own group. Nodes that are two epochs ahead are now heard.
- **A message failed with the next one's error** (seed 1020 at `df82d13`). An inbox kept its trial when an earlier message became the next again. A trial now
  belongs to one sequence number. A discarded block brings an ended inbox back beside its successor, so two tried one message. `DiscardedMessagesTest` scripts that, and fails without the fix.
- **A new group denied a service** (5 of 100,000 seeds at `b6c3262`, such as 21079575). It was founded from a follower that had yet to apply the first deployment, and said
  `not_found` until the command equipped it. One that missed a *later* deployment denied what that one added. The founding state now has a mark, under which
  a group says `unavailable` instead. It is cleared when an older group, which knows of the new one, finds that both run the same releases.
- **A kill of the first node to be told ended the command.** The test that kills a node in the middle of a resizing found it.

Two planted bugs, a vote for a replica that is still copying and two votes changed at once, failed 1 of 1,500 seeds and 3 of 1,411. That is thin, so each also has a scripted scenario.

## Empty volumes

A cluster could start by itself when every disk of every group is empty. But that is also what the loss of every disk looks like, and it would then serve an empty
database as healthy. So `bootstrap` takes an operator's word, and refuses if any group remembers an application on the empty one.

## Data of the first release

It records no shape. The only witness is where the rows lie, so a node replays its log before it listens, and looks for rows of shards that the file places elsewhere.
That catches added groups. A group that was struck from the file leaves no trace in the others, and is caught only if its folder lies beside theirs.
