# Open bugs

Worst first. Each that has been shown on real processes has a script in `system-tests/src/test/scripts`, which `expected-failures` there lists.
A bug with a file `bug-NNN-*.md` is fixed, except for what stands here. New bugs are numbered from 143.
[The manual's exceptions](exceptions.md) says what became of each that 0.2.0 stated.

## Shown

| | What happens | Cause, and what was tried | Script |
|--:|---|---|---|
| 40 | The disk of a group's only replica serves alone after the group has grown, if no peer can reach it | Its files are those of an ordinary restart of a group of one. It is fixed with a peer up | `old-disk-no-peer` |
| 24 | The first files of a restored cluster, put back on all of a group's disks while every other node stops too, pass for a first start. Later messages are swallowed | Keeping every restored group apart was tried, and refused an honest restore while one group had not started | `restored-files-swallow-messages` |
| 10 | After a rollback, a record that is made in an old one's place is taken for it, and gets its hidden fields. Some copies that are staged for later lack them ([bug 294](bug-294-counted-copy-outlives-rollback.md)) | The old version has the same code for an edit as for a replacement, and for a copy as for a new item. Refusing every write to such a row is possible, and was declined, since a rollback must keep serving. A second tester agrees that nothing keeps both uses | `new-record-inherits-field` |
| 6 | A put into the wrong shard is acknowledged and never found, if the table declares nothing, and is held in an object or read by a computed key | The code does not tell whose such a row is. Refusing in doubt was tried, and caused bug 180 | `held-table-misplaces-rows` |
| 51 | Data of 0.1.0 is adopted with a group struck out and the ports moved, if that group exchanged no message with the rest, and held unsharded services or few keys | No trace of it is left. Asking for `data/adopt` at every empty shard was tried, and refused an honest upgrade | `struck-out-group-leaves-no-trace` |
| 56 | Behind a proxy that resends and does not list its tries, a committed update is reported as refused | A verdict covers only the last try. Doubting every proxy was tried, and caused bug 241 | `unlisted-resend-denies-commit` |
| 323 | After a leap of the stamps, a read's `cx.now()` is up to that leap ahead | A frame between the last block and the next has the old skew. [Updates are fixed](bug-323-stamp-leap-shows-in-now.md). No fix was tried for reads | `stamp-leap-shows-in-now` |
| 348 | A rollback ends the leader, if the application's constants take a quarter of its heap | The fix of bug 335 caused it, and stays since that bug committed a wrong value. `TypeRecovery` loads every kept later jar. Found by the tester of the fixes to commands (a model). To try: note a jar's methods when it is activated | `rollback-loads-too-many-jars` |
| 275 | Scans beside overwrites end a replica of a full group | Its script failed once after its fix, on a machine with a load of about 80 on 32 cores. The holder is not known | `scans-end-full-replicas` |
| 328 | Two handlers that send large messages fill the handlers' reserve, and a third that adds more than it frees waits for good | Each counts as making room for the other. Bug 325's fix left this part of bug 300, since a purge looks the same. Found by the tester of the last fixes (a model) | `two-handlers-fill-the-reserve` |
| 346 | After an interrupted `drop` and a lost merge, two groups stay apart for good | The fix of bug 330 caused it, and stays since that bug ran dropped timers. `Mover` refuses the gathering, and `drop` needs the groups back. Found by the tester of the fixes to forced elections (a model). To try: let a gathering take the drop's marks along. A removed table may block one likewise | `half-drop-blocks-lost-merge` |
| 362 | While an added replica is not started, a group whose majority restarts elects nobody | The fix of bug 38 caused it, and that of 361 left it. Found by the same tester. To try: ask `Campaign.mayBeOutdated` only of one or two voters, as 0.2.0 did | `restarted-voters-await-unstarted-replica` |
| 320 | The outcomes of a shard's messages to itself fill its group, and no callback runs. No queue of outcomes has a bound but its group's memory | They lie in one queue, behind the requests that have yet to run. Found by the tester of the fixes to queues (a model). Holding the handlers back was tried, and caused bug 317. A queue of their own would change formats and order, and was not tried | `own-outcomes-fill-their-group` |
| 212 | A handler that passes the time or an id to more slow calls than fit in one try never ends, while other updates of its shard take those | Keeping its time past such an update was tried, and turned the time back | `overtaken-handler-never-ends` |
| 289 | A jar that 0.2.0 deployed twice counts as a rollback after `upgrade`, so some updates of rows with a removed field are refused until a new jar is deployed | The fix of bug 274 caused it, and stays since that bug lost data. The list of past releases is the same in both cases | `redeploy-before-upgrade-refuses-updates` |
| 347 | A node that restarts beside the file of an interrupted `upgrade` takes version 3, though others have gone back, and is shut out | No roster is stored at epoch 0, so it takes the file's. Found by the tester of the fixes to forced elections (a model). To try: have `Changes.begunFrom` give what came before an `upgrade` | `restart-finishes-abandoned-upgrade` |
| 345 | A table with an enum key that 0.1.0 removed cannot return, if a later jar is over today's budget for initializers | The fix of bug 342 caused it, and stays since that bug answered wrongly. Found by the tester of the fixes to commands (a model). To try: load a jar that has run as `Catalogs` does | `named-jar-cannot-be-shown` |
| 282 | Where all links are slow, one large write stops its group's updates for 20 to 42 s | The fix of bug 251 doubled it, and stays since that bug was worse. Spacing out the write's copies was tried: [its file](bug-282-one-large-write-on-slow-links.md) says why it was dropped | `one-large-write-on-slow-links` |
| 137 | If the group that decides a resharding fails at its end, the service takes no updates in other groups | It is an atomic commit. A timeout was tried, and lost an acknowledged update | `reshard-outlives-coordinator` |
| 311 | At about 3 Mbit/s between nodes, each page of a table is sent several times, and small updates fail behind the copies | `GroupPart` asks again after 1 s, while the page is still on the link. Found by the tester of the clients (a model). Smaller pages would only move the threshold. No fix was tried | `pages-swamp-slow-peer` |
| 80 | The first fivefold burst of long scans that nodes meet can halve the reads that are answered within 300 ms, while it lasts | One run in four. The script's old generator was mostly at fault: see [its file](bug-080-scan-burst.md). No fix was tried | `scan-burst` |

Under cluster version 2, which lasts until `stillframe upgrade`, bugs 6, 10, 26, 44, 48, 54, 56, 62, 63, 69, 91, 106, 116, 118, 134, 135, 147, 209, 231, 237, 250 and 334
remain, since their fixes change what replicas exchange or compute. Nodes of 0.2.0 keep all of their own.

## Left by a fix, with no script

| | What may happen |
|--:|---|
| 11 | A group that a node of 0.2.0 leads ignores a deployment's fence |
| 18 | An added group's `cx.now()` ran 250 ms ahead, which is the manual's limit. With two groups of one replica, a new group's fast clock may stay ahead |
| 44 | A client that calls only other groups with a token of the lost history gets a later one, and is never told of the loss. No answer is wrong. A client keeps a refused token until it is told to forget it |
| 65, 95 | An update that passes an id or the time to calls of over 250 ms can get `conflict` under load |
| 73, 74 | A change of leader can restart a copy. A rebuild after a differing digest is not paced. A checkpoint's pin is never given up |
| 96 | A method is refused on a node where three of its calls hang in work that the budget misses |
| 104, 238 | `BitSet`, `WeekFields`, `TimeUnit` and `newSetFromMap` are refused, and four rare patterns are `over_budget` |
| 105 | Messages wait while only the link between two leaders is cut |
| 106 | `messages skip` cannot free a queue that is larger than the reserve, and says so |
| 111 | A node that needs over 6 s to catch up takes calls before it is ready |
| 116 | A lost resharding that cannot be repeated keeps its group apart, and only a backup leads back |
| 130 | Elections under all-to-all messages over 256 shards were not tried again |
| 134 | Old keys can forge frames from before their end. `replace` notes no end if another command changes the file meanwhile |
| 201 | A message's argument may take 64 MiB once decoded |
| 204 | Heavy writes are mostly `overloaded` while a replica copies the state over a slow link |
| 209 | A method that was removed before its shard key was recorded, as under 0.2.0, counts as a new one when it returns |
| 220 | A lost merge is gathered in the lowest group, even if that is full |
| 218 | A row with two spare releases holds them until another is awaited. Two large lone ones can unload each other |
| 237, 250 | Static initializers keep the old prices and the old `==`, alike on every node |
| 248 | As in 0.2.0, a leader that has been 32 blocks behind for 300 ms refuses whatever arrives, however cheap. On a crowded machine `stalled-inboxes-stop-updates` once had a delete refused, perhaps so |
| 259 | If a leader's pace falls by a third and stays there, the excess is refused after up to 3 s. In a recorded run on busy cores, 86 of 6,667 refusals took 2 to 2.75 s, which breaks P11 |
| 270 | The room for followers is borrowed, and calls that come later do not see that it is taken |
| 274 | A rollback that 0.1.0 made is taken for a new jar, which gives its hidden fields up |
| 281 | On a small heap, 7 to 12% of a flood of large proofs end in `deadline`. A row that is read many times counts each time. One that waits for a silent group keeps other large ones out until its deadline. Rows of format 1 are built with no room reserved |
| 293 | A proof within the stated limits is `over_budget` if its keys, once for each replica, do not fit a small or full heap (seen once) |
| 284 | An upload can be closed if all of a node's connections turn over within a second |
| 280 | One row whose JSON takes over 4.5 s on a link between nodes still stops a follower |
| 251 | The successor of a slow leader keeps its place for up to 2 minutes, though its own links crawl. Where all links are slow, large writes cost elections |
| 300 | Many short queues, or messages of under 64 KiB, can fill the handlers' reserve, and then wait for `skip` if their handlers add more than they free |
| 305 | A dropped service cannot return in one step while its messages with callbacks wait for another that was removed |
| 325 | A purge that sends one message of over 64 KiB waits, if it is the first in its queue and the group is 6% past its limit |
| 335 | Before `stillframe upgrade`, a queued message whose method has no type on record is not checked. Nor is any in a cluster with no list of past jars |
| 340 | If the old leader's reply is lost, a resent `messages` or `timers` command counts only what its last copy took, and may call an id unknown that it has dropped |
| 342 | A table with an enum key that 0.1.0 removed cannot return with its rows if a jar that ran after its last is lost |
| 343, 344 | `replace` during an unfinished `upgrade` does not know the release of a node that is down. `status` names an unfinished `rotate` or `reshard` only in the folder where it ran, and not with `--json` |
| 350 | A node ends an upload of under 64 KiB/s, though the clients allow for 8 KB/s (seen once in each). A large read can take four times its upload |
| 351, 352 | Under overload with deadlines under 1 s, about 10% of updates end in `deadline`, and not at once in `overloaded` (2.5% before the fix of bug 248). One with fewer than 32 ahead is refused after over 1 s, and updates of over 250 ms each may take that past 3 s |
| 360 | Two drops of one name share a reservation, so one can end the other in `outcome_unknown` |

## Suspected, or excused by the manual, and not yet shown

| | What may happen |
|--:|---|
| 139 | JDK work that the budget misses restarts a majority. A cold node replies late |
| 140 | Small stores, or returning replicas at the peak, stall under overload. One hot key did not. Beside a flood of large and wide arguments, small calls took 1.5 s and some failed (seen once, on a busy machine) |
| 141 | Near a budget, one node refuses what another answers |
| | The fix of bug 335 may refuse the replacement of a jar that cannot be loaded, or a deployment that is half done across `upgrade`. After that of 338, recurring stalls may keep a long handler from ending |
| | Through the TypeScript client, about 35% of the updates of a twofold overload ended in `outcome_unknown`, though they never ran (two runs) |
| | A replica that reaches too few of its leader's followers serves no proofs, and the simulator excuses all its calls |
| | A read that stays in one group, sent to a voter of it, can fail while the only reader is overloaded, since it is relayed (seen once) |
| | A failed backup keeps its pin for up to 10 s, so that an immediate repeat is refused |
| | A deployment may get no answer from a group that is apart and cannot elect again. `replace` may call a current folder out of date if only a stale machine answers |
| | Each follower of a table has its own ration of retries, and only the replica that is asked keeps a followed table's longer past |

The work toward 0.3.0 also admits that P11 is not met at 120 groups, that 7% of pages timed out in a twenty-fold surge, that the drill fails from cold on 8 cores,
and that a lagging reader once cost half of all pages for 5 s.

The simulator asks nothing of P8 where links inside a group are slow or lossy. `LinkMessageFuzzTest` lets a replica stop if its peers contradict each other.
