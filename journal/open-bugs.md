# Open bugs

Worst first. Each that has been shown on real processes has a script in `system-tests/src/test/scripts`, and `expected-failures` there lists those that fail on it by default.
A bug with a file `bugs/bug-NNN-*.md` is fixed, except for what stands here. New bugs are numbered from 4000.
[The manual's exceptions](exceptions.md) says what became of each that 0.2.0 stated.

## Shown

| | What happens | Cause, and what was tried | Script |
|--:|---|---|---|
| 24 | **A loss.** Old copies on most of a group's disks go unnoticed if no witness, reader, archive or replica that answers knows better: the witnesses crashed within half a second or were away ever since, the machines were put back with their memory, or the copies are from after `upgrade --check`. No group waits for an archive, so it serves until it hears from one. The lost updates' tokens then pass, and if every node went back, so do [revoked keys](limits-of-revocation.md) | [Nothing that is asked can tell](no-fix.md) | `all-disks-go-back-unseen` |
| 3411 | **A loss, after consent.** After a forced election, a cleanly stopped disk and the cut-off holder of its baton can elect a rival leader | [They see what a sound pair sees](no-fix.md) | `baton-outlives-forced-election` |
| 890 | **A loss, after consent.** A forced election loses one group's half of an atomic update, and the other half stays | [No fix is possible](no-fix.md). `torn` names the rows | `forced-election-tears-transfers` |
| 1164 | **Wrong answers.** After the whole cluster went back, an id may repeat if the wall clocks went back too, and a lost update's own token is then taken. So is a read's, if the first group is silent, is over 200 ms away, or had not changed. Machines that came back with their memory notice neither. A lost token between a client's oldest and newest goes unseen | [Two fixes of ids failed](no-fix.md). To store the history's name in each receipt is left to try | `ids-repeat-when-clocks-go-back`, `updates-lost-token-passes-when-clocks-go-back` |
| 2960 | **A wrong answer.** An update that two releases compute differently stands if the other release is down or late. When one is refused for its digest, those before it in its block are refused too | It shuts the gate only if that release runs it within 10 s under the same leader, and a leader of 0.6.0 sends nothing again. An objection is forgotten if the group's only replica of the new release loses its disk, or the group is removed | `long-absence-hides-difference-of-releases` |
| 3532 | **A wrong answer.** A row that is damaged in memory can be served through a hash index or a kept result | It is outside the promises' assumptions, and [the checks would cost a page 6%](damaged-memory.md) | `row-damaged-in-memory-is-served` |
| 3533 | **A wrong answer.** A jar that 0.6.0 accepted can have constants from a parse with `z` or `v`, which differ between JDKs until it is replaced | Only new jars are refused. By the code, a record's constructor also parses unchecked where an argument or a row is decoded | `accepted-jar-has-its-jdks-constants` |
| 3410 | A group of three stops if the machine that holds a baton is lost during a clean restart | [On three machines no rule can help](no-fix.md). In the model, a holder outside the group loses an entry, unless a group of three has exactly one. That was not built, since it would widen 3411 | `machine-lost-during-clean-restart` |
| 3932 | From cluster version 7 on, one node that stays down after a whole restart can stop groups on other hosts: three of four, with four groups on six hosts, where 0.6.0 stops one | [The fix of 3403](bugs/bug-3403-witnesses-share-the-hosts.md) leaves them two witnesses, and a witness answers only with all its replicas. To let a majority of whole disks answer was not tried | `one-node-down-stops-three-groups` |
| 3621 | While two groups are cut from each other, an update of one that is sent to a node of the other ends in `outcome_unknown` | `Submissions.detourTo` tries only the target's replicas, and no third group. No fix was tried | `update-at-cut-node-takes-no-detour` |
| 3620 | A watch whose answer passes the node's room for watches ends its whole stream as `overloaded`, at every try | Only a result that is too long for any answer fails alone. No fix was tried | `growing-watch-overloads-the-others` |
| 3600, 3601 | With hundreds of shards, a burst of messages starves other services long after its end, and a group that is down slows its senders' updates | `Courier` walks every busy queue in each turn, and repeats each after 200 ms. No fix was tried | `burst-of-messages-among-shards-outlasts-cause`, `down-group-stops-senders-updates` |
| 3603 | Deploying 40 services of 200 shards stalls every group for seconds | The review builds the set of all shards' tables for each service, on the consensus thread. No fix was tried | `deployment-of-many-shards-stops-updates` |
| 3604 | A backlog of timers has 90% of another service's updates refused | Admission charges the timers' time to the clients' updates. No fix was tried | `backlog-of-timers-refuses-other-updates` |
| 3605 | A flood over many shards is refused only after 2 s | Each shard has a share of its own. No fix was tried | `flood-over-many-shards-is-refused-late` |
| 3606 | Rows of a large table outlive their expiry by 5 to 48 s | One stretch of 1,024 rows is under way for the whole group. No fix was tried | `large-table-expires-late` |
| 3607 | Removing indexes from 1,000 shards writes gigabytes | One row lists all that is left over, and is logged again for each entry. No fix was tried | `removed-indexes-of-many-shards-log-gigabytes` |
| 3609, 3610 | Under load, calls fail for many seconds after a restart of all nodes, or a deployment | Cold code fills the cores. The scripts need five or six quiet ones. The second now passed twice, for no known reason | `cold-restart-under-load`, `deployment-fails-pages` |
| 3616 | Erased values stay in a reader's nameless file of pages while it runs | Freed pages keep their bytes. No fix was tried | `erased-field-stays-on-readers-disk` |
| 3617 | A reader's sample of arguments outlives its ten minutes, if the reader restarts | The file has no date. No fix was tried | `restart-renews-sample-of-arguments` |
| 3447 | `status` does not name a spare that lacks an endpoint's secret | A spare knows no endpoints. No fix was tried | `spare-without-secret-goes-unnamed` |
| 3612 | After a firewall has forgotten a client's shared connections, calls fail for 10 s | Silence retires only one of them. No fix was tried | `dead-shared-connections-fail-calls` |
| 3613 | A cancelled call has the Java client open its connections again | An interrupt counts as an unreachable node. No fix was tried | `cancelled-call-abandons-all-connections` |
| 3614 | With a window of 64 KiB, small replies of HTTP/2 wait for seconds behind large ones | A stream that the window holds up loses its place. No fix was tried | `small-replies-starve-behind-large-ones` |
| 3615 | The JDK's own client fails past 256 calls at once | It opens no second connection, and a node allows 256 streams. No fix was tried | `jdk-client-fails-past-256-calls` |
| 3618 | A resharding voids cursors of an index that was made local | Its shards have different keys for cursors. No fix was tried | `resharding-voids-cursors-of-index-made-local` |
| 3608 | `rows` is `over_budget` on large rows in many shards | The first look at each shard decodes eight rows. No fix was tried | `rows-of-many-shards-are-over-budget` |
| 3619 | `put --file` refuses a map's key with half a surrogate pair | It has a parser of its own. No fix was tried | `file-with-half-pair-in-map-is-refused` |
| 251 | A leader whose links crawl stops its group's updates for some seconds, where the manual says 300 ms | [Judging health](health.md) ends it in the simulator. On real processes the gaps were 1.1 to 3.0 s, and 0.4 and 0.5 s in the last two runs, for no known reason | `crawling-leader-stops-updates` |
| 870 | A full group under heavy overwrites has every backup given up | A backup's pin outgrows its share of the heap. No fix was tried | `overwrites-outrun-every-backup` |
| 320 | A queue that must grow before it shrinks stops at a sixteenth of the disk | No fix was tried | `swelling-queue-stops-on-small-disk` |
| 73 | A blank replica's copy begins again if it is interrupted | No fix was tried | `interrupted-copy-begins-again` |
| 1661 | A follower waits while a former borrower of its table is down, and begins again if that was removed | Only the borrower's log has the stamps of its changes. They could go back with the row. No fix was tried | `follower-needs-down-borrower`, `follower-needs-removed-borrower` |
| 3132 | If a result's map has two keys that are equal by their own `equals`, the test kit keeps one, where the Java client throws | The client's check is not in the kit. No fix was tried | `testkit-refuses-map-of-equal-keys` |
| 1469 | The manual's nginx file keeps a node's old address | `resolve` passed the script's case on nginx 1.31.1, and was undone, since Debian's nginx then refuses the whole file | `nginx-keeps-old-address` |
| 1020 | Past saturation, atomic transfers end in `outcome_unknown` or `deadline`, and such rounds serve half as many | Probably admission bounds only updates that have not begun. No fix was tried. The script's last check has never run | `transfers-past-saturation` |
| 960 | With no leader and hundreds of calls at once on busy cores, the TypeScript client leaves some in doubt | One cause is fixed: see its file | `no-leader-leaves-doubt` |
| 281 | On busy cores, part of a flood of proofs ends in `deadline` or `unavailable` | Perhaps a slow lane never has enough reads to know its pace. No fix was tried | `large-proof-flood` |
| 743 | The whole drill fails P8 on shared nodes, mostly in its first seconds. No answer was wrong | Cold nodes on busy cores: see [its file](bugs/bug-743-drill-on-shared-nodes.md) | `drill-on-shared-nodes` |
| 812 | Under scattered writes of about 110,000 rows a second, a starved reader loses track of groups and copies them again | Probably a replica serves the feed only from its window of snapshots. No fix was tried | `reader-keeps-up-with-feed`, with `WIDTH=12 NODES=2 RATE=210000 SPAN=22 HEAP=2500m` on four cores |
| 137 | If the group that decides a resharding fails after the others have sealed their copies, the service takes no updates there | It is an atomic commit. A timeout was tried, and lost an acknowledged update. A group that has not sealed now gives up | `reshard-outlives-coordinator` |
| 111 | A node that needs over 6 s to catch up takes calls before it is ready | With `proxy_next_upstream`, 5 of 1,690 calls still failed | `nginx-slow-start-fails-calls` |
| 293 | A proof is `over_budget` if its keys, once for each replica, do not fit a small or full heap | [Its file](bugs/bug-293-long-key-proof-always-overloaded.md) weighs three fixes. None was built | `proof-keys-outgrow-heap` |
| 409 | With several nodes, `load` can fail at 10 to 14 KB/s | A read that may still be uploading is no longer hedged. The script then passed once, and failed once on a busy machine | `hedged-load-fails-on-slow-link` |
| 80 | The first fivefold burst of long scans that nodes meet can halve the reads that are answered within 300 ms, while it lasts | One run in four. The script's old generator was mostly at fault: see [its file](bugs/bug-080-scan-burst.md). No fix was tried | `scan-burst` |

## A loss that the fixes have left, with no script

| | What happens | Why it stays |
|--:|---|---|
| 3360 | **A loss, until `upgrade`.** Under cluster version 6, a repair's or a move's fence still lapses after 5 s. The other fixes that the changelog marks *(7)* wait likewise | Nodes of 0.6.0 cannot read the record that ends it |

## Left by a fix, with no script

| | What may happen |
|--:|---|
| 1413 | While a node takes no key yet, its `/metrics` gives 503. `status` and `force-election` then need some node's `cluster.key`, and say so |
| 2200 | A whole restart with one machine lost for good stops every group of a cluster with two or three groups, or two sets of shared nodes, until `force-election`. A witness answers only with all its replicas. [A fix would let some old disks serve](no-fix.md) |
| 2300 | If the first group loses its majority between agreeing on an epoch and announcing it, two epochs can get one number. The nodes then refuse each other |
| 2641 | Once a reader has rehearsed, or a voter has been crowded, its optimising compiler keeps a low priority. That slows a node that is later both cold and saturated |
| 2704 | A spare whose disk fills exits, and cannot start again. Another spare takes over |
| 2741 | Market seed 1160 once timed out in a resharding's last step. It was not traced, and no longer replays |
| 2963 | A node's first signature takes 87 ms of CPU, which is probably why proofs timed out just after a restart on starved cores |
| 2107 | A revoked key's deployment may stay half done, and ends in `outcome_unknown`. [Another key finishes or undoes it](no-fix.md#2107-a-revoked-keys-deployment-stays-half-done) |
| 2221 | Service code could catch a bug of the core outside the state tree and the store, unless that shows as an assertion. [No such bug is known](no-fix.md#2221-service-code-could-catch-a-bug-of-the-core) |
| | A proof reveals its index's cursor key. [No fix was tried](limits-of-revocation.md) |
| | Rival `replace` commands can split the nodes, and a node that can send but not receive is never repaired. No fix was tried |
| | At its limit of connections, a node closes the quietest without lingering. One large reply that is not taken can close a whole connection of HTTP/2 |
| | A rotation's copy overwrites a `node.toml` that was edited on its host. Some commands of 0.6.0 still reach a cluster of version 7 from an old folder |
| | An archive ends its series if one replica's log is too short while the others do not answer |
| | By the code, a lying node could prove a frame at which its groups were not in order. [Signed eras would not help](limits-of-revocation.md), by an argument that has had no second reader |
| 3360 | A `replace` that is interrupted between its records and its claim leaves the old disk uncounted until the next epoch. An addition whose new node dies before the controller has heard it waits for an operator, or for a repair |
| 3500 to 3502 | The block that decides a resharding may wait for the disk. A node that is down is not asked for room for shards. A backup's audit holds every channel in the heap. A reader keeps no more than 4,096 shards' tables of one group, and fetches the rest. Jars, past types, left-over tables and backfills are resident rows that nothing counts |
| 3110 | **P8 is weaker than in 0.5.0 by half a second.** A group whose timekeepers are slow, and not silent, pauses its updates for up to 1.5 s, where 0.5.0 promised under one. The recorder saw 1.58 s once. It is the price of [waiting for a late group](health.md#a-late-group) |
| 3105 | An update with under 120 ms left can miss its deadline at one silent reader |
| 3200 | A reader opens its port after 25 s, also if it still rehearses, so that clients' calls share its lanes |
| 3554 | Over a lossy link, an update's two waits for the timekeepers may take 875 ms, so one with a deadline of 1 s can end in `outcome_unknown` (seed 4401177 at `cee5240e`). No fix was tried |
| 3624 | One cut of a zone stopped three groups for up to 1.49 s, on busy cores (the recorder's seed 7603). It was not traced |
| 3622 | Seed 7200345 fails P8 at `461efad3d`, with one read at a reader. It was not traced |
| | Two checks are looser than they should be. `KeyRun` lets a grant that was rightly refused count later from any old file, and asks the product which keys are disputed. `MarketBills` takes `outcome_unknown` for a declined bill with no try in doubt |
| 3555 | A `replicated` read whose frame leaves a short window twice gets no third run (seed 330030 at `8195cd2d`). No fix was tried |
| 3370 | A repair can still finish in the first 2 s after its node has started again. A node that keeps dying after longer lives is repaired only between them |
| 3500 | In a cluster that is past the limit on shards, a small application cannot go back to a jar with a tenth more of them |
| 3550 | A leader that is cut off from other groups loses its lead and is named, but no spare replaces it |
| 3262 | `deploy` can wait its full 30 s, and then succeed. On a heap of 4 MiB, a follower's new jar and an old one keep unloading each other, as in 218 |
| 3252 | The script `layout-survives-kills` can wait in vain. Probably the cluster goes on with a killed command's wish, and the script starts no new node meanwhile |
| 3180 | With releases mixed in random seeds, which is not committed, seed 7100035 expected a new reader to serve while a partition held up its epoch. The checker is suspected |
| 3250 | A separate node whose machine is starved of CPU keeps its lead, and so does a shared node whose thread gets 40 to 90% of a core. The fix for other shared nodes was seen only in the simulator |
| 3414 | After a restart, a group waits beside a neighbour on its nodes or hosts that has lost its majority, until that is mended or the group is forced. [It cannot be told from an old volume](old-volumes.md) |
| 2420 | A true token gets `bad_token` if it is older than 1,024 outages of every group, or if only a removed group without shards ran at its frame |
| 2401 | Paging from a stored nil or largest UUID is refused, with advice |
| 2402 | The TypeScript client omits properties that are not enumerable or have symbols as keys, as JSON does |
| 2242 | The TypeScript client takes a token that swaps one further audience for another to be another user's |
| 2340 | After a deployer's death, an atomic update that needs a group with its fence waits for up to 65 s, unless `deploy` is run again |
| | With a page cache of 1 KiB, a leader that followed one with wrong code took 0.65 s to commit a backlog, and an update missed its deadline. It was seed 36 at `d79de9d6`, and was not traced |
| 2115 | In a group that never lost updates, a kept callback is passed on only at its first retry |
| 1942 | While a moved shard's old copy is being deleted, its timers and messages can keep a jar out |
| 2153 | A node that waits for `upgrade` opens each replica's folder with no time limit. One thread closes all folders' deleted files |
| 2144 | An interrupted `replace` still shuts out an old machine that does not answer at the next command |
| 1806 | By the code, a removed method's timer with equal members still bars its jar |
| 1460 | A routed scan that ends at `(n + 1, 0)` needs the next key's group, even if no key is negative |
| 1824 | By the code, an earlier release's proof that depends on an overflow's message still needs the launcher's JVM option |
| 1860 to 1862 | A message that is kept as failed after a lost merge or move calls no callback. A callback that needs rows of two new shards stays failed |
| 1544 | With one link cut, a jar with growing constants is refused as if a node were down |
| 1665 | A walking handler keeps its rows for its 1,000 rounds, which took 28 s. One call that walks thousands of rows counts once |
| 1748 | By the code, only a `bad_request` ends the other groups' fences early, and no other refusal of a jar |
| 408 | A `throw` inside a `try` is still paid for in each round, if a loop can be reached from the handler |
| 560 | A stopped cluster cannot give a group the jar that it needs for a lost resharding, if neither the group's own version nor the present one has that service |
| 1463 | A group stays down if all replicas are damaged, and each but the one with the oldest checkpoint has lost a page that no older checkpoint has. Page files that take under 3 s a call move no leader |
| 1464 | The jam can return if the limit falls during a fill, or if the last rows' keys are far longer than the first |
| 1465 | A flood of different forged tokens crowds out new users. A new leader counts a user's settled calls from zero, and its count of keys lags |
| 1544 | A node that is down while one jar with large constants replaces another may lack room for both when it returns |
| 280, 282 | A follower's first page that takes over 4.5 s still fails. A large write still holds its links while it crosses them, and may cost elections |
| 18 | An added group's `cx.now()` ran 250 ms ahead, which is the manual's limit. With two groups of one replica, a new group's fast clock may stay ahead |
| 530 | After an `--erase` that was cut short, the values that other groups still hold cannot be kept. Only finishing the erasure is accepted |
| 580 | A jar that is refused for a stored enum constant is given no remedy. The advice for an erasure whose jar no longer fits was tried only in the simulator |
| 40, 480 | In a cluster that outgrew a size under 0.3.0 or earlier, hosts that go back to their old disks, their old `cluster.toml` and the old release serve alone while no peer reaches them. No code of this release runs there. A final backup and a restore end that |
| 134 | A majority of one epoch's keys can forge that epoch's frames. Frames from before the upgrade keep the old rule |
| 393 | If a service returned and was removed again in the lost updates, the group rejoins with its mark, and the service can return only after a `drop` |
| 1363 | A watch does not count the journey of its quickest event, which may take up to 1 s |
| 1360 | Between 3 and 5 replicas on three hosts, one host briefly holds 2 of 4 votes |
| 1329, 1334 | A wrong guess borrows up to 8 MiB in vain. A timer's id as a key can lose every try if a loan takes over half of `hold_ms` |
| 300, 320 | A ring of messages that multiply stops at three quarters of the queues' room |
| 870 | A replica with over 100 damaged ranges copies beside its uncleaned files |
| 38 | Four or six voters, of which half restart, wait for the first added replica |
| 65, 95 | An update that passes an id or the time to calls of over 250 ms can get `conflict` under load |
| 73, 74 | A change of leader can restart a copy. A rebuild after a differing digest is not paced. A checkpoint's pin is never given up |
| 96 | A method is refused on a node where three of its calls hang in work that the budget misses |
| 104, 238 | `BitSet`, `WeekFields`, `TimeUnit` and `newSetFromMap` are refused, and four rare patterns are `over_budget` |
| 106 | `messages skip` cannot free a queue that is larger than the reserve, and says so |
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
| 344 | `status` names a half-done `reshard` only in the folder where it ran |
| 350 | A large read can take four times its upload |
| 360 | Two drops of one name share a reservation, so one can end the other in `outcome_unknown` |
| 385 | A copy may end up with the slowest source |
| 390 | A leap of a leader's own clock of just under 300 ms put `cx.now()` up to 384 ms ahead. A larger one may show in a group of one replica |
| 392 | Under a flood of scans of 100,000 small rows, few are served, and many end in `deadline` |

Rows 220, 305, 342, 360, 18 and 390 were read for a loss or a wrong answer, and have none. The first four end in a refusal or a wait
that deletes nothing. The last two put `cx.now()` ahead, which cannot make a timer early.

## At the limits of the main job

Those of 120 groups showed only [at that size](large-run.md#the-whole-size-with-070), so they have no script. The others show in the workloads that they name.

| | What happens | Cause, and what was tried |
|--:|---|---|
| 3701 | On 120 groups, 97% of pages with a new token are in time with no fault, and 86% after the strike. The file demands 99% and 95% | Each waits for the latest of 12 leading nodes, on hosts that withhold cores. No fix was tried |
| 3702 | There, a leading node with 100 ms of lag kept its leads for 9 s, which were the strike's bad seconds | Its thread was the busiest. It was not traced |
| 3703 | There, the tick never leaves 40 ms, so an update's median is 77 to 94 ms | The busiest leading node sets it. Its thread went from 70 to 58% of a core, and the tick shortens only under 52% |
| 3704 | There, no successor was warmed | No lead was lent while the tick was longest. The fix was seen only in the simulator |
| 3705 | A new cluster of 120 groups holds 346 elections before any load. No call failed | 128 cold JVMs. No fix was tried |
| 3812 | In `writes.toml` with a page after each write, too few pages after a write take under 30 ms in most runs | [The slowest tenth of blocks reach a reader 40 ms late](surge.md#what-stands-in-the-way) |
| 3813 | The first second of a hundredfold surge has about half of its pages good, so `surge.toml` as a whole fails. Its rush fails too if other work takes some cores | Nothing warms a quiet cluster's voters, or a reader's code for updates |
| 3840 | `bad-day.toml` passed twice, and not three times running. While its host withheld over a third of the cores, a cold cluster served 14% of its pages. The lost zone has no margin | [Not traced](speed-0.7.0.md#the-bad-day). The generator shuns a living reader after three slow pages, which the clients do not |

## Left by the redesigns

None of these is known to lose data or to answer wrongly.

| Part | What is left |
|---|---|
| Order | With no fault, a page with a new token is slower than under the hold, and so is an update that calls reads. While a group is in trouble, unrelated pages with a new token take about twice as long |
| Order, 603 | A detour to the timekeepers has one step, so eras still change repeatedly in 6 of 48 partial partitions. No page failed |
| Atomic updates, 890 to 893 | A callee cannot send messages or set timers. A follower gets a borrowed row's change twice |
| Atomic updates, 954 and 955 | In a callee's shard, `cx.now()` need not be in order with other updates |
| Indexes, 1001 and 1002 | A new unique key needs every group of its service, and costs about eight plain writes. Every deployment rereads the indexed tables |
| Indexes, 1006 and 1007 | A fill may take the last of a group's room. It does not rest between steps, and can double the median update's time |
| Watches, 1162 and 1163 | A TypeScript client's watches wait for each other. Each that begins or ends reopens the others, which counts against the user's rate. Watches cost as much CPU as polling, and floods of them were not tried |
| End users | Nothing caps all users' calls together. A node that restarts while the issuer is down refuses users |
| Backfills | One advances only while its command runs, and `status` does not list it |
| Elections, 1122 | If three leaders in a row fall silent within about 2 s, replacing the third can take over a second |
| P11, large clusters | With no reader left, voters must open links before they serve pages. On 120 groups of crowded machines, P11 is not met |
| P11, cold nodes | A new cluster that gets its full load at once stays overloaded for over 3 s |
| Deadlines | A reader with no vote can wait 3.2 s for a jar after an outage |
| Compiled reads | Scans are no quicker than in 0.3.0. Voters seldom run compiled code. Reused calls do not count as reads of their tables, so a reader that is short of room may put those on disk |
| Resharding | Under a flood, `reshard` can give up with `bad_request` |
| Shared nodes | Only a busy leader warms its successor, so in a quiet cluster a kill can stop updates for over 500 ms, and a hand-back for 250 to 300. The reproducer's place returns to a node that has just restarted. Starved nodes fail over in up to 4 s. Two vast allocations with different arguments, or a death within 40 ms, can end two nodes. A bulk load still changes leaders. A cold cluster on starved cores answered 87% of its updates, late, and had not caught up after 70 s |
| Memory | `KeyRoom`, `HeapAccount` and `DecodingRoom` still count beside the ledger, and a reader's stamps and pages in flight are not counted. A group's room for idempotency keys follows its equal share of a shared heap, however idle its neighbours are |
| Paged state | `upgrade --check` reads a whole state into memory |
| Cold rows | An update that is put off four times makes its block wait for the disk. A voter's read that scans over 16 MiB of cold rows is `unavailable`. Expiry and limits are in scenarios, but not in random seeds |
| Readers | A cluster's only reader takes 23 s to come back on two busy cores, against 15 to 19. A damaged page on its disk has it copy the whole table again, and its file never shrinks |

## Suspected, or excused by the manual, and not yet shown

| | What may happen |
|--:|---|
| 139 | JDK work that the budget misses restarts a majority. A cold node replies late |
| 140 | Small stores, or returning replicas at the peak, stall under overload. One hot key did not |
| | The fix of bug 335 may refuse the replacement of a jar that cannot be loaded, or a deployment that is half done across `upgrade`. After that of 338, recurring stalls may keep a long handler from ending |
| | A replica that reaches too few of its leader's followers serves no proofs, and the simulator excuses those |
| | A read that stays in one group, sent to a voter of it, can fail while the only reader is overloaded, since it is relayed (seen once) |
| | On a saturated machine, `follow-starved-by-dead-group` once had a follower wait 12 s, and `relayed-overload-leaves-doubt` left 18 of 4,000 updates in doubt, as in bug 386. Each passed one run on quiet cores, as 0.3.0 did. The cause of the first is not known |
| | A deployment during a purge may check stale copies, and be refused for them |
| | A leader that loses a fifth of its packets stalled its group for 1.5 to 2.7 s, in two runs of the recorder on a busy machine (`--fault lossy`). It has no script or control yet |
| | `torn` once named a move from after the rejoin, probably since `LoanHistory.Span` keeps only a shard's first and last move |
| | A starting node once failed with `ClassNotFoundException` for a class in its own jar, in `LogCommandTest`. It ran with compact headers, but without the compiler of bug 1638 |
| | Syncs of just under 100 ms in one folder may slow a shared node's other groups for good. A replica that is added to a shared node is recovered on that node's thread |
| | The generated types refuse a keyed method under its shard's name |
| | A watch's event once seemed to miss an update while its shard moved, in the recorder's seed 771001. Probably the checker used the groups of an older answer |
| | Some [scripts failed](fixes-0.5.0.md#the-fourth-landing) on busy cores, and were not traced |
| | A `backup --final` that is killed at its first rename leaves a draft, so that its folder is refused. A stopped cluster of 0.4.0 that was upgraded once refused a resharded service's index scans while `status` showed no fill |
| | A change under way may remove a node whose key has only a provisional limit, and so void true proofs |
| | A follower with a hung folder once had its group refuse large updates for 4 s. A shared node starts with less than the sum of its replicas' least heaps |
| | A failed backup keeps its pin for up to 10 s, so that an immediate repeat is refused |
| | A deployment may get no answer from a group that is apart and cannot elect again. |
| | Each follower of a table has its own ration of retries, and only the replica that is asked keeps a followed table's longer past |

The work toward 0.3.0 also admits that P11 is not met at 120 groups, that 7% of pages timed out in a twenty-fold surge, that the drill fails from cold on 8 cores,
and that a lagging reader once cost half of all pages for 5 s.

The [six seeds](six-seeds.md) that failed P8 under 0.3.0 are settled.

The simulator asks nothing of P8 where links inside a group are slow or lossy. `LinkMessageFuzzTest` lets a replica stop if its peers contradict each other.
