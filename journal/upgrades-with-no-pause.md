# Upgrades with no pause

**The problem.** Each new cluster version took [one restart of the whole cluster](one-restart.md), and 41 s with no page at the peak's size. Only the
older of two releases can make that unnecessary, so 0.6.0 must do its part before anybody knows what the next will add.

## The rule

A release runs under two cluster versions, and uses nothing of the newer until the cluster has it. The version only rises, at one gate.

| State | Owner | After a crash |
|---|---|---|
| The cluster's version | Every node's roster. Links carry it ahead of any batch, and the higher one wins | Stored before anybody hears of it |
| The decision to raise it | The controller's row, as a change that has begun | The next leader raises it, and asks nobody again |
| Which release a node runs | Its answer to the roll call, at most a second old | Asked again |
| The version of a group's state | Each block's header. A leader enters the cluster's version in its next block | It is in the log |

1. **The gate opens only if every process has just said that it knows the version.** A silent one may return on any release, so it shuts the gate too.
2. **The row has the decision before any node has the version.** So a refusal means that every node can still go back.
3. **No node gets a message of a version that it lacks.** One whose release does not know the version exits when it reads or hears the number.
4. **Only the controller raises it.** A node with a roster ignores the number in its `cluster.toml`, and in a command's roster. An empty disk must believe its file, as after `init`.
5. **A finding from another release outvotes nobody.** The update that it names is refused. If only the digest differs, that is the first update that ran.
6. **While a follower of another release keeps up, each block waits for one such follower.** It waits at most 200 ms, and after that none waits until they are prompt again.
7. **A replica that has seen its release differ from the one before keeps the gate shut,** and tells its siblings. Blocks that did not wait are sent to the other release later.

A node can still go back between its answer and the decision. It then exits, and must be started on the new release.

## The options

| Question | Taken | Not taken, and why |
|---|---|---|
| Is the rise an epoch? | No | An agreed epoch cannot be withdrawn. If a node went back before the announcement, every change and repair would wait behind it |
| Who decides? | An operator | The last node's restart. Nobody could then watch the new release and still go back |
| How is a node's release known? | By the roll call | A row for each node. It would be stale for exactly the nodes that matter, those that are down |
| Must both releases reproduce each block? | Yes, while the other is prompt (`SecondOpinion`) | At first the first finding that agreed logged a block, so most differences stood (bug 2960). To wait without limit would let one follower stop its group |
| How does a leader know its followers' releases? | Four bytes in each report | Findings come only from those that were asked. The roll call is the controller's, and runs only during a change |
| How many of the other release? | One, and all if that one is late | All would run each block six times in a group of seven |
| A leader alone with its digest | It hands the lead to the other release, if that has a majority | A rebuild would outvote it. To try again stalled its group (bug 2961) |
| Where is a header of a later version refused? | In backups, through which archives are restored too, and by a leader | In the header's parser. A node would take the refusal for damage, and set its files aside |

Kept rows, moments and proofs needed no change. The first two hold changes as bytes, and a proof has a format number of its own.

## Blocks that the other release has not run

Rule 6 lets an update stand that only one release has run ([bug 2960](bugs/bug-2960-difference-of-releases-goes-unseen.md)). Only the options in bold were built.

| Option | Verdict |
|---|---|
| Wait, or refuse updates, until the other release has run them | A leader cannot tell a late follower from one that has stopped to be upgraded, as the last one always does. Every rolling upgrade would stop each group, and a lost machine would stop it until its repair |
| Undo the update when a difference shows | It has been acknowledged (P1) |
| **Send skipped blocks again** | It works with 0.6.0 as it is, for the 10 s in which that keeps its states |
| **The oldest first, with a few of the newest beside them** | Newest first, the oldest left the window before their turn (bug 3901). Oldest only, a follower that has restarted would leave the first ones unanswered, and so never get the rest |
| Keep them for longer | The follower has no state to run them on |
| Have a newer follower run an older leader's blocks from the log | The log lacks a block's commands, such as the answers of the reads that an update called. A leader of 0.6.0 sends nothing again |
| **Shut the gate on any difference** | The way back stays open, and the operator learns the update's name and height |
| Shut it for a block that was never compared | Every block after the last old node has stopped is such a block |
| **Tell the siblings, behind a finding about no block** | 0.6.0 reads no further, so it needs no knowledge of who runs what (bug 3900) |
| Put the objection in the log | 0.6.0 could not apply that block, and the way back must stay open |
| A new field in the roll call | A controller of 0.6.0 could not read it. An objecting replica claims the older version, in the field that exists |

So no design makes replicas of both releases run every update, while groups go on without a minority and releases go node by node. What stands is still one outcome, which two replicas of one release have computed and all replicas hold.
A second reader (a model) could not refute that. It noted that a new node could run each block on the old code too, in a side process, which was not built.

## What was checked

`VersionGateTest` and `DisputeOfReleasesTest` have a story for each rule, and each of 11 planted bugs fails one (`-Dplanted='An upgrade.*'`).
The simulator's next release is this code under another name and number.

`upgrade-with-no-pause` builds a real one by patching the sources, with one new row and one new message.
It restarts three shared nodes, a reader and a spare 18 times in all.

Before rule 6, which has a cold node reproduce each block, it passed once, on 24 busy cores, at 100 pages and 10 updates a second. None of 20,140 pages was wrong, and no call failed, nor any of a Java client's 9,652.
`upgrade` took 4 s. In an earlier run four pages found no connection, and the reader had stopped four times. The generator learns of a stop only when a connection
is refused, and it gave that page up. It now passes an unsent request to another node, as the clients do.

On two starved cores, a proof after the first roll twice missed its deadline of 1 s. Its message shows that the voters had signed, and only the node's own signature
was due. A JVM's first signature takes 87 ms of CPU, and later ones 4 ms, so cold code is the likely cause. That was not reproduced.

A tester also ran `replace` by either release and `spare add` between the releases, under checked counters, with proofs throughout. All held. After a killed `upgrade` the cluster finished,
but a second one left `cluster.toml` at the old version ([bug 3060](bugs/bug-3060-file-behind-after-killed-upgrade.md)).

## What remains

1. **Nothing makes the next release gate its additions,** but the test of formats and that script. Once there is a next release, the script should run the two real ones.
2. **Random and market seeds raise no version, and mix no releases.** The gate's own seeds have power cuts, nodes that go back, and a rival wish.
3. **An update that the releases compute differently stands if the other release is down, catching up, or over 200 ms late.** [That cannot be prevented](#blocks-that-the-other-release-has-not-run), and it is noticed only within 10 s, and under the same leader (`long-absence-hides-difference-of-releases`).
   So does a block with no update, if a follower of the leader's release confirms it. If only a digest differs, the updates ahead of the true cause in its block are refused too.
4. **An edit of the version in `cluster.toml` would pass the gate if a node then started on an empty disk,** by rule 4, and the old nodes would exit (bug 2962). 0.6.0 cannot do this, since it knows one version, and refuses a file with a higher one.
   It takes a node of the next release, so that release must mend it: an empty disk could begin at its oldest version, and `init` could write the newest on each disk.
