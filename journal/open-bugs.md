# Open bugs

Worst first. Each that has been shown on real processes has a script in `system-tests/src/test/scripts`, and `expected-failures` there lists those that fail on it by default.
A bug with a file `bugs/bug-NNN-*.md` is fixed, except for what stands here. New bugs are numbered from 1300.
[The manual's exceptions](exceptions.md) says what became of each that 0.2.0 stated.

## Shown

| | What happens | Cause, and what was tried | Script |
|--:|---|---|---|
| 1164 | **A wrong answer.** During a forced election, a reader gave a resumed watch a lost value, at a frame 40 s old, and called it fresh. `bad_token` followed 0.9 s later. Ordinary reads choose frames by the same code | [Its likely cause](bugs/bug-1164-lost-frame-called-fresh.md) is fixed, which only a unit test shows | None |
| 743 | The whole drill fails P8 on shared nodes, mostly in its first seconds. No answer was wrong | Cold nodes on busy cores: see [its file](bugs/bug-743-drill-on-shared-nodes.md) | `drill-on-shared-nodes` |
| 812 | Under scattered writes of about 110,000 rows a second, a starved reader loses track of groups and copies them again | Probably a replica serves the feed only from its window of snapshots. No fix was tried | `reader-keeps-up-with-feed`, with `WIDTH=12 NODES=2 RATE=210000 SPAN=22 HEAP=2500m` on four cores |
| 408 | A `throw` that is never reached counts as allocation in each round of its loop, as in 0.2.0 | A loop's whole body is paid for. Found by the tester of the second fixes to types (a model). No fix was tried | `untaken-throw-is-charged` |
| 251 | The successor of a slow leader keeps its place for up to 2 minutes, though its own links crawl | No fix was tried, since a shorter wait adds elections to bug 282 | `slow-successor-keeps-its-place` |
| 105 | Messages wait while only the link between two leaders is cut | A detour (`a459f37b`) passed the script, and was undone: `BackupTest` holds messages in flight by that very cut, and failed now and then. It can return once that test holds them in another way | `cut-leaders-stop-messages` |
| 282 | Where all links are slow, one large write stops its group's updates for 20 to 42 s | The fix of bug 251 doubled it, and stays since that bug was worse. Spacing out the write's copies was tried: [its file](bugs/bug-282-one-large-write-on-slow-links.md) says why it was dropped | `one-large-write-on-slow-links` |
| 137 | If the group that decides a resharding fails at its end, the service takes no updates in other groups | It is an atomic commit. A timeout was tried, and lost an acknowledged update | `reshard-outlives-coordinator` |
| 280 | One row whose JSON takes over 4.5 s on a link between nodes stops a follower | Cutting rows would change what nodes exchange, and was not tried | `follower-stuck-on-one-row` |
| 111 | A node that needs over 6 s to catch up takes calls before it is ready | With `proxy_next_upstream`, 5 of 1,690 calls still failed | `nginx-slow-start-fails-calls` |
| 293 | A proof is `over_budget` if its keys, once for each replica, do not fit a small or full heap | [Its file](bugs/bug-293-long-key-proof-always-overloaded.md) weighs three fixes. None was built | `proof-keys-outgrow-heap` |
| 409 | With several nodes, `load` can fail at 10 to 14 KB/s | A read that may still be uploading is no longer hedged. The script then passed once, and failed once on a busy machine | `hedged-load-fails-on-slow-link` |
| 140 | Beside a flood of wide arguments, small calls take up to 5 s | Not traced. Shown by the tester of the unscripted remainders (a model) | `wide-flood-delays-small-calls` |
| 80 | The first fivefold burst of long scans that nodes meet can halve the reads that are answered within 300 ms, while it lasts | One run in four. The script's old generator was mostly at fault: see [its file](bugs/bug-080-scan-burst.md). No fix was tried | `scan-burst` |

## Left by a fix, with no script

| | What may happen |
|--:|---|
| 18 | An added group's `cx.now()` ran 250 ms ahead, which is the manual's limit. With two groups of one replica, a new group's fast clock may stay ahead |
| 24 | Old copies of all of a group's disks are outside the promises, and show only when a message crosses the loss. Ids can then repeat, tokens are taken, and a lost move, resharding or deployment is not mended. After a snapshot with memory, an outcome that is still on its way can reach the callback of a message that its sender has forgotten. [No rule can decide every message](bugs/bug-570-message-swallowed-after-a-snapshot.md#what-no-rule-can-do) |
| 44 | After a lost majority, a client may not be told that its token is of the lost history, if it got the token from another client or makes concurrent calls |
| 530 | After an `--erase` that was cut short, the values that other groups still hold cannot be kept. Only finishing the erasure is accepted |
| 580 | A jar that is refused for a stored enum constant is given no remedy. The advice for an erasure whose jar no longer fits was tried only in the simulator |
| 540 to 542 | `upgrade` does not look for stored fields that the running jar lacks, as `upgrade --check` does. From an old copy of `cluster.toml` it misses an unfinished command, and can wake a grown group's old sole disk |
| 40, 480 | In a cluster that outgrew a size under 0.3.0 or earlier, hosts that go back to their old disks, their old `cluster.toml` and the old release serve alone while no peer reaches them. No code of this release runs there. A final backup and a restore end that |
| 134 | A majority of one epoch's keys can forge that epoch's frames. A key that `replace --force` retires while no node answers ends only with the next change. Frames from before the upgrade keep the old rule |
| 393 | If a service returned and was removed again in the lost updates, the group rejoins with its mark, and the service can return only after a `drop` |
| 500 | A node believes its own `cluster.toml`, so an old file brings a revoked key back there. `status` names the node, from a folder with the newer file. A copy of the folder that has never reached a node looks never started, so a key command there succeeds if no node is in reach, and says that the cluster is not running |
| 275 | With 16 lanes on four cores and 100 long scans a second, replicas now live, but only about 200 of 4,500 updates were acknowledged. Reads probably starve consensus, which breaks P11 |
| 560 | After an unfinished `backup --final`, a group that loses its majority cannot rejoin if it needs a jar that a stopped group does not run. It must have lost a move of a removed service, or a deployment's node must have died just as the groups stopped. Only an earlier backup helps |
| 56 | A try that a proxy holds for longer than `idempotency_ms` outlives its bar. A bar does not reach a restored cluster if it was made after the backup, nor a new group if its service is not deployed |
| 300, 320 | A queue that must grow before it shrinks stops at a sixteenth of the disk, and a multiplying ring at three quarters of the queues' room |
| 870 | A replica with over 100 damaged ranges copies beside its uncleaned files. A full group under heavy overwrites may have every backup given up |
| 960 | With no leader and hundreds of calls at once on a starved machine, the TypeScript client ends an eighth of them in `outcome_unknown` |
| 38 | Four or six voters, of which half restart, wait for the first added replica |
| 65, 95 | An update that passes an id or the time to calls of over 250 ms can get `conflict` under load |
| 73, 74 | A change of leader can restart a copy. A rebuild after a differing digest is not paced. A checkpoint's pin is never given up |
| 96 | A method is refused on a node where three of its calls hang in work that the budget misses |
| 104, 238 | `BitSet`, `WeekFields`, `TimeUnit` and `newSetFromMap` are refused, and four rare patterns are `over_budget` |
| 106 | `messages skip` cannot free a queue that is larger than the reserve, and says so |
| 116 | A lost resharding that cannot be repeated keeps its group apart, and only a backup leads back |
| 130 | Elections under all-to-all messages over 256 shards were not tried again |
| 201 | A message's argument may take 64 MiB once decoded |
| 204 | Heavy writes are mostly `overloaded` while a replica copies the state over a slow link |
| 220 | A lost merge is gathered in the lowest group, even if that is full |
| 218 | A row with two spare releases holds them until another is awaited. Two large lone ones can unload each other |
| 248, 259 | Cheap calls of a flooding method share its quota. A refusal can take over 1 s if updates take over 250 ms each, or the leader slows after it has promised them |
| 270 | The room for followers is borrowed, and calls that come later do not see that it is taken |
| 281 | On a small heap, 7 to 12% of a flood of large proofs end in `deadline`. A row that is read many times counts each time. One that waits for a silent group keeps other large ones out until its deadline. |
| 284 | An upload can be closed if all of a node's connections turn over within a second |
| 305 | A dropped service cannot return in one step while its messages with callbacks wait for another that was removed |
| 311 | A small update waits behind one page on a slow link. Under about 2 Mbit/s a full page cannot arrive in a request's 4.5 s |
| 325 | A purge that sends one message of over 64 KiB waits, if it is the first in its queue and the group is 6% past its limit |
| 342 | A table with an enum key that 0.1.0 removed cannot return with its rows if a jar that ran after its last is lost |
| 344 | `status` names an unfinished `rotate` or `reshard` only in the folder where it ran, and not with `--json`. |
| 350 | A large read can take four times its upload |
| 360 | Two drops of one name share a reservation, so one can end the other in `outcome_unknown` |
| 385, 400 | A copy may end up with the slowest source. Under about 2 Mbit/s it may begin again and again |
| 390 | A leap of a leader's own clock of just under 300 ms put `cx.now()` up to 384 ms ahead. A larger one may show in a group of one replica |
| 392 | Under a flood of scans of 100,000 small rows, few are served, and many end in `deadline` |

Rows 116, 220, 305, 342, 360, 18 and 390 were read for a loss or a wrong answer, and have none. The first five end in a refusal or a wait
that deletes nothing. The last two put `cx.now()` ahead, which cannot make a timer early.

## Left by the redesigns

None of these is known to lose data or to answer wrongly.

| Part | What is left |
|---|---|
| Order | With no fault, a page with a new token is slower than under the hold, and so is an update that calls reads. While a group is in trouble, unrelated pages with a new token take about twice as long |
| Order, 603 | A detour to the timekeepers has one step, so eras still change repeatedly in 6 of 48 partial partitions. No page failed |
| Atomic updates, 890 to 893 | A forced election that loses an atomic update may leave its other half in other groups. `stillframe torn` names the rows, and nothing mends them. A callee cannot send messages or set timers. Lent rows wait while the one link between two leaders is cut. A follower gets a borrowed row's change twice |
| Atomic updates, 954 and 955 | Using a new timer's id as a key in another group may run into the deadline. In a callee's shard, `cx.now()` need not be in order with other updates |
| Atomic updates, 1020 | Past saturation, transfers lose throughput: on four cores, 10,000 offered gave 6,349, then 3,938 and 3,541 a second. The cause is not known |
| Indexes, 1001 and 1002 | A new unique key needs every group of its service, and costs about eight plain writes. Every deployment rereads the indexed tables |
| Indexes, 1006 and 1007 | A fill may take the last of a group's room. It does not rest between steps, and can double the median update's time |
| Watches, 1162 and 1163 | A TypeScript client's watches wait for each other. Each that begins or ends reopens the others, which counts against the user's rate. Watches cost as much CPU as polling, and floods of them were not tried |
| End users | Nothing caps all users' calls or watches together. Revoking the last key for users makes a cluster without TLS keyless again. A node that restarts while the issuer is down refuses users |
| Backfills | One advances only while its command runs, and `status` does not list it |
| Elections, 1122 | If three leaders in a row fall silent within about 2 s, replacing the third can take over a second |
| P11, large clusters | With no reader left, voters must open links before they serve pages. On 120 groups of crowded machines, P11 is not met |
| P11, cold nodes | A new cluster that gets its full load at once stays overloaded for over 3 s. `surge.toml` loses [a quarter of its first second](bugs/bug-970-surge-collapses.md#what-is-left) |
| Deadlines | A reader with no vote can wait 3.2 s for a jar after an outage |
| Compiled reads | Scans are no quicker than in 0.3.0. Voters seldom run compiled code. Reused calls do not count as reads of their tables, so a reader that is short of room may put those on disk |
| Resharding | Under a flood, `reshard` can give up with `bad_request` |
| Shared nodes | Nothing warms a successor's code, so a kill can stop updates for over 500 ms, and a hand-back for 250 to 300. Starved nodes fail over in up to 4 s. A failed write to one log ends the node. Two vast allocations with different arguments, or a death within 40 ms, can end two nodes. A bulk load still changes leaders. A cold cluster on starved cores answered 87% of its updates, late, and had not caught up after 70 s |
| Memory | `KeyRoom`, `HeapAccount` and `DecodingRoom` still count beside the ledger, and a reader's stamps and pages in flight are not counted. A group's room for idempotency keys follows its equal share of a shared heap, however idle its neighbours are |
| Paged state | A group whose replicas are all damaged stays down, even in different pages. A blank replica's copy begins again if it is interrupted. `upgrade --check` reads a whole state into memory |
| Cold rows | An update that is put off four times makes its block wait for the disk. A voter's read that scans over 16 MiB of cold rows is `unavailable`. Expiry and limits are in scenarios, but not in random seeds |
| Readers | A cluster's only reader takes 23 s to come back on two busy cores, against 15 to 19. A damaged page on its disk has it copy the whole table again, and its file never shrinks |

## Suspected, or excused by the manual, and not yet shown

| | What may happen |
|--:|---|
| 1008 | A loan that is granted between a group's write-off and its removal may part a row from its index entries |
| 139 | JDK work that the budget misses restarts a majority. A cold node replies late |
| 140 | Small stores, or returning replicas at the peak, stall under overload. One hot key did not |
| | The fix of bug 335 may refuse the replacement of a jar that cannot be loaded, or a deployment that is half done across `upgrade`. After that of 338, recurring stalls may keep a long handler from ending |
| | A replica that reaches too few of its leader's followers serves no proofs, and the simulator excuses those |
| | A read that stays in one group, sent to a voter of it, can fail while the only reader is overloaded, since it is relayed (seen once) |
| | On a saturated machine, `follow-starved-by-dead-group` once had a follower wait 12 s, and `relayed-overload-leaves-doubt` left 18 of 4,000 updates in doubt, as in bug 386. Each passed one run on quiet cores, as 0.3.0 did. The cause of the first is not known |
| | With bugs planted in the conversion of files, the system tests' `ConversionTest` hung instead of failing, so three such bugs have no verdict |
| | A failed backup keeps its pin for up to 10 s, so that an immediate repeat is refused |
| | A deployment may get no answer from a group that is apart and cannot elect again. |
| | Each follower of a table has its own ration of retries, and only the replica that is asked keeps a followed table's longer past |

The work toward 0.3.0 also admits that P11 is not met at 120 groups, that 7% of pages timed out in a twenty-fold surge, that the drill fails from cold on 8 cores,
and that a lagging reader once cost half of all pages for 5 s.

The [six seeds](six-seeds.md) that failed P8 under 0.3.0 are settled.

The simulator asks nothing of P8 where links inside a group are slow or lossy. `LinkMessageFuzzTest` lets a replica stop if its peers contradict each other.
