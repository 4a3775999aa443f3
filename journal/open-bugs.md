# Open bugs

Worst first. Each that has been shown on real processes has a script in `system-tests/src/test/scripts`, which `expected-failures` there lists.
A bug with a file `bug-NNN-*.md` is fixed, except for what stands here. New bugs are numbered from 143.
[The manual's exceptions](exceptions.md) says what became of each that 0.2.0 stated.

## Shown

| | What happens | Cause, and what was tried | Script |
|--:|---|---|---|
| 40 | The disk of a group's only replica serves alone after the group has grown, if no peer can reach it | Its files are those of an ordinary restart of a group of one. It is fixed with a peer up | `old-disk-no-peer` |
| 294 | During a rollback, an update rewrites a row and stages a copy over a draft, or sends one. Once the newer version puts that back, a hidden field is zeroed | The fix of bug 290 spares updates that write the row which they read, since ordinary ones look the same. That of bug 297 spares their messages and timers too. Found by the tester of the last fixes (a model). Giving the copy the row's hidden fields was not tried | `counted-draft-outlives-rollback`, `timed-copy-outlives-rollback` |
| 10 | After a rollback, a record that is made in an old one's place is taken for it, and gets its hidden fields | The old version has the same code for an edit as for a replacement. Refusing every write to such a row is possible, and was declined, since a rollback must keep serving. A second tester agrees that nothing keeps both uses | `new-record-inherits-field` |
| 171 | If 0.2.0 has deleted a removed service's last jar, any jar that has run may take its timers, even with another type | No record tells the right jar from a wrong one. Two fixes are left to try: take a jar only once every later one is known to lack the service, or refuse until the operator vouches for it | `old-timer-outlives-its-jar` |
| 56 | Behind a proxy that resends and does not list its tries, a committed update is reported as refused | A verdict covers only the last try. Doubting every proxy was tried, and caused bug 241 | `unlisted-resend-denies-commit` |
| 289 | A jar that 0.2.0 deployed twice counts as a rollback after `upgrade`, so some updates of rows with a removed field are refused until a new jar is deployed | The fix of bug 274 caused it, and stays since that bug lost data. The list of past releases is the same in both cases | `redeploy-before-upgrade-refuses-updates` |
| 282 | Where all links are slow, one large write stops its group's updates for 20 to 42 s | The fix of bug 251 doubled it, and stays since that bug was worse. Spacing out the write's copies was tried: [its file](bug-282-one-large-write-on-slow-links.md) says why it was dropped | `one-large-write-on-slow-links` |
| 137 | If the group that decides a resharding fails at its end, the service takes no updates in other groups | It is an atomic commit. A timeout was tried, and lost an acknowledged update | `reshard-outlives-coordinator` |
| 298 | A split and then a merge soon after `upgrade` multiply the old idempotency keys, and keyed updates are `overloaded` until they expire | The check of bug 283 skips merges. Found by the tester of the last fixes (a model). Not tried | `merge-multiplies-old-keys` |
| 279 | A client that reads a reply of over 4 MB at under about 45 KB/s is closed as stalled | [Its file](bug-279-slow-reader-closed.md) has a fix that was undone, and one that is left to try | `slow-reader-closed` |
| 281 | A flood of proofs of megabytes of rows serves almost none on a small heap, and many end in `deadline`. Under cluster version 2 it can end a replica | Admission does not know their size. Using the bytes that the read saw was not tried. Found by the tester of the clients (a model) | `heavy-proof-flood` |
| 80 | A fivefold burst of long scans halves the reads that are answered within 300 ms, while it lasts | On a quiet machine, 2,177 of 4,000 a second were, and 3,238 were answered at all. The burst opens 12,000 connections on the nodes' four cores, and in two busier runs the script's own generator ran up to 450 ms late. No fix was tried | `scan-burst` |
| 259 | Under a lasting flood of costly updates, up to 2% of the refusals take 1 to 2 s | By the code, the fix of bug 213 caused it: `Admission` keeps 2 s of updates, and sheds some when the pace dips. Found by the checker of the promises (a model). Judging only new updates by the pace was tried, and still left 4 of 16,881 late | `sustained-flood-refused-late` |
| 248 | Cheap updates behind under a second of costly ones are `overloaded` | The fix of bug 213 caused it: `Admission` prices each waiting update at the recent mean. It stays, since the overload outlasted its cause before. Found by the tester of the fixes to load (a model) | `cheap-updates-shed-behind-costly` |

Under cluster version 2, which lasts until `stillframe upgrade`, bugs 6, 10, 26, 44, 48, 54, 56, 62, 63, 69, 91, 106, 116, 118, 134, 135, 147, 209, 231, 237 and 250
remain, since their fixes change what replicas exchange or compute. Nodes of 0.2.0 keep all of their own.

## Left by a fix, and not reproduced

| | What may happen |
|--:|---|
| 6 | A table that declares nothing is not checked if it is passed around, read in an instance method, keyed through a second constructor, or written by an update with no shard key |
| 11 | A group that a node of 0.2.0 leads ignores a deployment's fence |
| 16 | A timer that 0.2.0 set is judged by whether the running version calls `cancel` |
| 18 | A read's `cx.now()` may show a leap in another group's stamps, which no run could cause. An added group's ran 250 ms ahead, which is the manual's limit. With two groups of one replica, a new group's fast clock may stay ahead |
| 24 | The first files of a restored cluster, put back on all of a group's disks while every other node stops too, are taken for a first start |
| 44 | A token of the lost history is taken by an update, by a read of other groups (155 times in one recorded run), even of a shard that has since moved there (seen once), and by a read that enters the group only in a call that moved. A client keeps a refused token until it is told to forget it |
| 47 | An empty disk takes the epoch of an unfinished `upgrade`, or of a command other than `group add` that 0.2.0 left unfinished |
| 51 | Data of 0.1.0 is adopted with a group struck out and the ports moved, if that group exchanged no message with the rest, and held unsharded services or few keys. Asking for `data/adopt` at every empty shard was tried, and refused an honest upgrade |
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
| 209 | A rollback, or a method that returns after a version without it, may compute another shard key. Retries are safe, but rows stay in their old shards |
| 212 | A handler whose many slow calls take other arguments in each try never ends, and its queue waits for `skip` |
| 220 | A lost merge is gathered in the lowest group, even if that is full |
| 218 | A row with two spare releases holds them until another is awaited. Two large lone ones can unload each other |
| 234 | If the deploying node dies before it takes an offer back, a version that never ran stays on record |
| 237, 250 | Static initializers keep the old prices and the old `==`, alike on every node |
| 240 | A copy that is staged in the same row or over another row of its table, or one that is made from a read's answer, can zero a hidden field once the newer version is back |
| 270 | The room for followers is borrowed, and calls that come later do not see that it is taken |
| 274 | A rollback that 0.1.0 made is taken for a new jar, which gives its hidden fields up |
| 293 | A proof within the stated limits is `over_budget` if its keys, once for each replica, do not fit a small or full heap (seen once) |
| 284 | An upload can be closed if all of a node's connections turn over within a second |
| 280 | One row whose JSON takes over 4.5 s on a link between nodes still stops a follower |
| 251 | The successor of a slow leader keeps its place for up to 2 minutes, though its own links crawl. Where all links are slow, large writes cost elections |
| 277 | `timers` and `messages` commands miss a shard that moves away and back within one request |

## Suspected, or excused by the manual, and not yet shown

| | What may happen |
|--:|---|
| 139 | JDK work that the budget misses restarts a majority. A cold node replies late |
| 140 | Small stores, or returning replicas at the peak, stall under overload. One hot key did not. Beside a flood of large and wide arguments, small calls took 1.5 s and some failed (seen once, on a busy machine) |
| 141 | Near a budget, one node refuses what another answers |
| | A read that stays in one group, sent to a voter of it, can fail while the only reader is overloaded, since it is relayed (seen once) |
| | A new group is not told of unfinished drops, or of shards that only other groups have activated |
| | A request that takes over 5 s to upload never succeeds through a client, whatever its deadline |
| | A failed backup keeps its pin for up to 10 s, so that an immediate repeat is refused. An interrupted `group remove` of 0.2.0 outlives a restore |
| | At 4 Mbit/s between nodes, the follower of `follower-stuck-on-slow-peer` had neither failed nor become exact after 45 s (seen once) |
| | A deployment may get no answer from a group that is apart and cannot elect again. `replace` may call a current folder out of date if only a stale machine answers |
| | In one recorded run, two timers' blocks were stamped 2 and 5 ms before they were due. The checker's author put that down to stamps that trail the time, and nobody has checked it |
| | Each follower of a table has its own ration of retries, and only the replica that is asked keeps a followed table's longer past |
| | If only groups that 0.2.0 added can vouch, `group remove` of one that is down may lose a removed service's rows |

The work toward 0.3.0 also admits that P11 is not met at 120 groups, that 7% of pages timed out in a twenty-fold surge, that the drill fails from cold on 8 cores,
and that a lagging reader once cost half of all pages for 5 s.

The simulator asks nothing of P8 under a partial partition. `LinkMessageFuzzTest` lets a replica stop if its peers contradict each other.
