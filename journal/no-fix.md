# Bugs that no fix can end

Each of these, but for the fixes that it names as left to try, sets two promises against each other, or needs something that no running node knows. They are arguments, and say so where a fix was built and failed.
The sections for 3410, 3411, 2200, 24, 1164, 40 and 480, and the ends of those for 890 and 1441, were written after the readings below.
A tester of old disks (a model) read those. The arguments for 890, 3411, 40 and 480 held. So did the cores of the others, but it named fixes to try for 3410, 24, 1164 and 1441, and 2200 is a choice.
A second reader (a model) tried to refute every argument and verdict on this page, by reading. It confirmed all but those of [the last section](#arguments-that-did-not-hold).
Another (a model) read those for 24, 1164, 1506, 1441, 1471, 542 and 1509. Each section says where it fell short.

## 890: a lost majority tears atomic updates

Group A loses its last blocks, and B keeps its half of a transfer. The transfer could be completed, undone, or never torn.

**It cannot be completed from what B has.** A transfer that began in A gives B only the new value of B's row. Two transfers of 5 to `b`, one from `a1` and one from `a2`,
leave the same bytes in B, and the same surviving log in A. Whichever account a repair debits, it is wrong in one of the two histories.

**It would not help to give B the whole update.** Let `a1` pay 10 to the empty `a2` inside A, and let `a2` then pay 5 to `b`. Both are lost. To write `a2 = 5` again makes
10 from nothing, since `a1` has its 10 back. To run the transfer again is refused, since `a2` is empty. B would need every earlier update of A that the transfer rests on.
That is a copy of A's log, which is what another replica is, so every group would replicate each that it deals with. The same example holds if the transfer began in B, with `a2` as its lent row.

**It cannot be undone.** After the transfer, `b` spends the 5 in an update of B alone, which is acknowledged. To take the 5 back breaks the application's rule, and
to undo that update too breaks P1 in a group that has lost nothing. B cannot hold it back, since the loss of A's disks comes later.

So the only states with no tear are those before the loss, in all groups, and a backup gives one. `stillframe torn` names the rows, [also after restarts](bugs/bug-3406-torn-forgot-at-a-restart.md), or says that it cannot.

An archive or a reader's file may hold some of the lost blocks. A reader's lack the idempotency keys, messages and timers, so no log can be refilled from them. An archive's are whole, and a restore from it gives every group one frame, with no tear.
Refilling one group from it would often leave no tear, if the archive had caught up. Otherwise it only moves the tear to the archive's last block.

## 954 and 955: ids and times in a callee's shard need not rise

An atomic update of A may use an id or the time as the key of a row in B. It needs that value before it can ask for the row, and commits a round later.
A plain update of B's shard can meanwhile draw a later value and commit. It meets no lent row, and the manual promises that a slow group
delays only the updates that touch it. So it may not wait for A, even under a claim that lapses.
If A drew anew whenever B had, it would need another row each time, and would starve under any steady load.

## 38: a group of three stalls while one replica is down and another has restarted

A runs, B has restarted, and C is silent. In one history C is dead, and B's disk is sound. In another, B and C acknowledged an update that A never heard of,
C is cut off, and B's disk is an old copy, which P1 allows. A and B see the same in both, so to serve in the first is to lose that update in the second.
It does not help if A was the last leader that it knows of, since B and C may have held an election. Only a bound on time could rule that out.
After a clean stop, B can leave A [a record that tells the two apart](clean-restarts.md), so this remains only for crashes.

## 134: a proof of an older format accepts the smallest majority

Its signatures name no epoch, so an honest proof by two of three and a forgery by two of five can be the same bytes. Saved proofs must still verify.
What such a proof has revealed cannot be taken back. Nodes no longer make them, and they count only for frames before the upgrade.

## 3410: a machine is lost during a clean restart

A stops cleanly. The wish is that A and C serve if B is then lost, and that A and B serve if C is. Let the link between B and C be cut at the stop, so that each looks lost to the other.
A starts beside B, and they must serve, so they acknowledge an update. A's disk is then put back to the stop, which P1 allows of one disk, and A starts beside C.
A and C have now seen exactly what they see when B is lost and A's disk is sound. So they serve too, without that update.

The peer that A can do without must therefore be chosen at the stop, before anybody knows which will be lost. No timeout helps, since a cut can last as long, and three machines have no other party to ask.
The finder proposed a baton with each peer, which counts only beside the peer that granted it. `BatonModelTest.aBatonWithEachPeerLosesAnEntry…` finds the story above in that design.
Choosing the follower as the holder would pass the script, and fail when the follower is lost.
In a cluster with more machines, the holder could be outside the group, so that its loss leaves both peers. But such a holder hears of no later join, and the model finds losses in that:

| Design | Group of 3 | Group of 5 or 7 |
|---|---|---|
| Any outside process may hold a baton | Loses an entry in eight steps. Two replicas leave batons, and return without claiming them. When their disks of that stop are put back, both resume, and elect with no witness | Loses an entry |
| One process holds all of a group's batons, and only the latest | No loss in 17,293 states, with three clean stops | Loses an entry |

The second design was not built. It is safe only while a group has exactly one such holder and three replicas, and both can change between a stop and a start, which the model does not cover.
It would also let either peer elect beside an old disk in [bug 3411](#3411-a-baton-outlives-a-forced-election), where now only the holder can. That trades a wait for a loss. **It is left to try** if a holder can be agreed in the group's log.

## 3411: a baton outlives a forced election

A stops cleanly, and B holds its baton. In one history C is lost, and A returns, so A and B must serve. In another, B is cut off, an operator forces an election of C and an empty A, and A's old disk is later started beside B.
A and B see the same in both, since nothing that happened reached B or that disk.
A baton could expire, and `force-election` could wait out its life. That would end only this variant, and leave the same story with an A that was paused. The operator's consent says that the absent replicas cannot return with their data.
`baton-outlives-forced-election` shows it.

## 2200: a whole restart with one machine lost

The groups that had a replica on that machine must wait, as in [bug 38](#38-a-group-of-three-stalls-while-one-replica-is-down-and-another-has-restarted). That leaves a group G with all its replicas, whose witness W has only A and B.
In one history all disks are sound, and W's third replica is lost. In another, G's disks are old copies, A had been down since those were made, B's disk is as old, and the third replica is cut off.
G, A and B see the same in both. W has only one damaged disk in the second, so its group still knows of G's later updates, and G's majority of old disks must wait. So G waits in the first too.
The same holds for any size, since the absent replica and a minority of old disks make a majority. One `force-election` for each group of the lost machine ends it: those then answer, and the others go on by themselves.

This holds only if G must wait for a replica of its witness that it cannot reach. The second row of [bug 24](#24-disks-that-go-back-with-no-witness) accepts a loss of just that kind.
The two take opposite sides of one dilemma, so each is a choice, and not a proof.

## 24: disks that go back, with no witness

In history K, group G stops, and starts again on its disks. In history L, it runs on, acknowledges an update, and then starts on a copy of K's
disks. If no other disk or running node has heard of that update, everything that G can ask is the same in both. It must serve in K, or no
cluster could restart without a command, so it serves in L.

That holds only where nobody has heard, and more is now asked: [readers](bugs/bug-3404-readers-knew-better.md), [groups on other hosts](bugs/bug-3403-witnesses-share-the-hosts.md),
[a replica that did not go back](bugs/bug-3408-two-old-disks-outvote-one.md), [witnesses as they stop](bugs/bug-3409-clean-stop-hides-last-update.md), [every neighbour](old-volumes.md),
[an archive](bugs/bug-3872-archive-knew-better.md), and [the check before an upgrade](bugs/bug-3873-upgrade-took-old-disks.md). `all-disks-go-back-unseen` shows the case in which nobody has heard. These others are left:

| Case | What was tried, or why nothing can tell |
|---|---|
| The witnesses crashed within half a second of the update | They had it only in memory. To store it before the reply would make every update wait for another group, which P8 forbids outright |
| Two witnesses were away ever since the copy, and the third is down | Waiting for all three was built, and run against 175 scenarios. `WaitingGroupTest.mostOfItsWitnessesAreEnough` and `OldVolumesTest.aNeighbourThatIsOutOfOrderStopsNoOther` failed: after a restart on sound disks, one broken group stopped three others until an operator forced each. Every fix must, since the group and its two witnesses see the same in both histories. It would also not end the bug, as three can be away. The group stops when the third returns. The attempt failed only on availability, which bug 3403 does pay, so this is a choice |
| The first start after an upgrade from 0.5.0 or earlier, on copies that are later than `upgrade --check`, or with no check | Those releases stored no seal, and nothing of this release ran beside them later |
| Only a reader that answers over 2 s late knows better, or only an archive | The group stops when it hears, but has served until then. One that is late looks like one that is lost. To wait for it would make a restart depend on every reader, which P8 forbids, and on an archive that need not exist |

**Its tokens.** A token is a frame. One from G's lost time, while another group ran, has the same bytes as a true token from a time when G was really down. G must take the second, or every restart would refuse the tokens of all clients that went on meanwhile.
A token that named histories would not do either: a client keeps its newest, which may be of any group. So such a token is refused only once the loss itself shows.

## 1164: tokens and ids after the whole cluster went back

Machines that return with their memory and their clocks are the very machines of that moment, so nothing in them can tell. Two fixes were built for clocks that go back with only the disks, and neither was kept.

| Attempt | Result |
|---|---|
| Each start that hears no running clock leaps the stamps by 1 to 16 times 1,000 days, at random | The lost token was refused in all five shapes of `OldClusterTest`. But two histories draw the same leap once in 16 times, and stamps would overflow after about 12,000 restarts, which a node in a crash loop makes in a day. A smaller range collides more often. It also failed a test in each of `WallClockTest` and `LostHistoryTest` |
| Each restart skips 134 to 268 million more ids, at random | It failed `p4ALostTokenIsRefusedFromTheFirstMomentAndNoIdRepeats` in all five shapes. A lost history that had restarted could draw the larger skip, so with right clocks a certainty became a chance. A fixed skip does the same, if that history restarted twice |

[A name in each read's token](forgotten-histories.md#names-in-tokens) has since been built, and refuses most of those. For an update's token, **to store the name in its receipt is left to try.** Names do nothing for ids. Those must rise and stay exact in JavaScript, so the new history would have to start above a count that no disk or clock shows. Both attempts guess it, and no guess is always high enough.

**A lost token between a client's oldest and newest.** Of the tokens that a client holds, any one may be the only lost one: the copy was made just before it, and the outage came just after. So the client would have to keep and send them all, with no bound.
A node could refuse every pair that spans an outage instead. But a true pair from an ordinary restart has the same bytes, so that refuses clients that have lost nothing.

## 40 and 480: old disks of an earlier size

Those hosts have the disks, the files and the release that they had before the group grew, and no newer node reaches them. They are then in every respect the cluster of that day after a loss of power, which must serve.
No code of a later release runs there. A group can no longer grow so far that they are a minority, which P1 would cover. For one that already has, a final backup and a restore leave them in another cluster.

## 1441 and 1471: rows come back that were deleted for a lost resharding or deployment

The other groups show that such a row was gone, but not why. In one history the lost update deleted it. In another it moved the row's value to a second table, and that copy is lost too.
Both leave the same bytes everywhere. To delete the row again destroys, in the second, a value that was acknowledged before the loss. So the row stays, as after any lost
deletion, and `status` names its table. `LostMajorityTest.soIsOneThatALostDeleteHadMadeWayFor` and `LostDeploymentTest.rowsInTheWrongShardDoNotStop…` show it.

To set those rows aside would hide that acknowledged value in the second history, and updates would then run as if it were gone. That is the same wrong answer the other way round.

A shard that had moved in is empty, because its source deleted it once a majority had it. The source could keep a dead copy for a while, without holding the move up. That would save only the rows of that moment. It was not built, since it is one more repair after a lost majority, and each of those has brought new bugs. The way back is a restore.

The other effects of a consented loss have no surviving bytes to go by.
An outside call that a lost update made left a trace only at its provider. A callback whose run was lost runs again, which is once in the history that remains, and not to run it would lose the outcome.

## 320: a ring of messages that multiply stops

If each message sends two, no disk holds the queues for ever, and P10 forbids dropping one. This says nothing of a queue that would shrink in the end.

## 2107: a revoked key's deployment stays half done

Some groups run the new jar when the key is revoked, and the others have only stored it. To go on would start a revoked key's code in more groups, after `key revoke` has said that the key runs nothing more.
To go back is a deployment too, which may be refused for rows that the new jar has written, and which nobody has asked for. So it stops, as when its deployer dies. Each group's answers are what its code computes,
the caller is told `outcome_unknown`, and another key's `deploy` of either jar ends it.

## 2221: service code could catch a bug of the core

A call of `cx` may throw for the service's own mistake, such as a null in a row, and services may catch that. The codec throws the same `NullPointerException`, from the same line, if a bug of the core gave it the null.
To end the replica for both would let any service end its group, and to refuse the call for both would change what accepted jars compute. Assertions, the state tree and the store can be told apart, and are.
What is left needs a bug that nobody knows of, and such a bug could as well return a wrong value and throw nothing.

# Suspects that break no promise

| | Why |
|---|---|
| `drop` deletes other services' timers for the dropped one, and a service is not told of an operator's cancel | P10 excepts what an operator drops or cancels. `cx.cancel` then returns false, and the handler does not run, so never both |
| During a deployment, one answer can mix two versions' code | The cluster really passed through that state, and each group's part is what its code computes at its height |
| `Bars.newest` outlives a discarded block | It can only refuse a try of a call that is being settled. A settlement looks for its bar in the state |
| `key add` takes the name `anonymous` | That is how a caller with a key gets the reply to a call that was made without one. `restore` adds such a key itself |
| 134: a majority of one epoch's keys can forge that epoch's proofs for ever | Proofs withstand minorities, and retired keys are barred only from later frames. Keys that evolve, and erase their past, could narrow this, which would be a new promise |
| 134: new keys count from 9 s before their change | The promise is of retired keys. A proof still needs a majority of one epoch |
| Clients trust a rotated certificate until the authority is rotated | The manual promises that only of `rotate authority` |
| A single end user's token cannot be revoked | A token is promised to end by its expiry, its signing key or its client key |
| Users' limits are per node, and nothing caps all users' calls together | The limits are stated per node. Together the calls are shed as any overload is, and programs are promised no precedence |
| `--services` checks only the first hop, and a proof reveals every row that its read touched | The manual defines both rights in that way |
| A starting reader replays other callers' reads as `rehearsal` | The answers stay in the node, and reads change nothing |
| Erased values stay in logs and backups, which are not encrypted | Erasure is promised for the page files, and against a value's return |
| 530: an interrupted `--erase` can only be finished | Some groups have already erased, so it cannot be undone. The refusal is clear, and the promise is that it can be run again |
| 2242: the TypeScript client takes a token with other further audiences for another user's | It refuses the call. Without the cluster's keys it cannot tell which audience names the user |
| 2300: two epochs can get one number | It takes the first group's log going back, and so a forced election. The two then refuse each other's rosters |
| 2115, and 1860 to 1862: a kept message calls no callback, or a kept callback stays failed | These follow a loss that an operator has consented to. Nothing is deleted or runs unasked, and `messages list` shows each |
| A change removes a node whose key has only a provisional limit | A verifier then refuses a true proof, and takes no false one. The controller gives every key that has left its true end, which replaces the limit |
| A watch's event seemed to miss an update while its shard moved | An answer that has not changed is not sent again, so the recorder takes its groups from before the move, and expects the updates of a group that the watch has left. That would explain it, but the record was not read again |
| `key revoke` fails in the folder of a stopped cluster of 0.4.0 | It may succeed only once every node has the change, and such a folder cannot show that it is no copy |

# Arguments that did not hold

These are [open bugs](open-bugs.md).

| Bug | The argument | Why it fails | A fix to try |
|---|---|---|---|
| 1661: a follower waits for a borrower that is down, and begins again if it was removed | Only the borrower knows the stamps of its changes | It could hand them back with the row. And P9 asks only for exact frames, which the lender can give once the rows are back | Return the changes with the row, or give the time of the loans as one batch |
| 137: a resharding waits for its coordinator | Two groups cannot both decide alone | P8 asks only that a group takes updates, which it can do undecided | Let a sealed group write both layouts |
