# Open bugs

Worst first. Each that has been shown on real processes has a script in `system-tests/src/test/scripts`, which `expected-failures` there lists.
A bug with a file `bug-NNN-*.md` is fixed, except for what stands here. New bugs are numbered from 143.
[The manual's exceptions](exceptions.md) says what became of each that 0.2.0 stated.

## Shown

| | What happens | Cause, and what was tried | Script |
|--:|---|---|---|
| 40 | The disk of a group's only replica serves alone after the group has grown, if no peer can reach it | Its files are those of an ordinary restart of a group of one. It is fixed with a peer up | `old-disk-no-peer` |
| 24 | A group of one replica whose `data/` is replaced by its first files serves empty, and loses new messages | It elects itself before it hears another group. It is fixed for larger groups | `first-files-swallow-messages` |
| 51 | Data of 0.1.0 is adopted with a group struck out of `cluster.toml`, if the ports are moved to match | That is a true file of a smaller cluster. To refuse it would stop every upgrade with an empty shard | `struck-out-group-with-moved-ports` |
| 56 | Behind a proxy that resends and does not list its tries, a committed update is reported as refused | A verdict covers only the last try. Doubting every proxy was tried, and caused bug 241 | `unlisted-resend-denies-commit` |
| 135 | A proof shows neighbouring keys, also of other services, and unsalted hashes of their values | The signed root is made of those. It needs a new hash of the whole state, which was not tried | `proof-shows-neighbours` |
| 134 | A replaced machine's `cluster.key` opens links until it is rotated | Links do not prove a node's own key. Not tried | `replaced-machine-keeps-key` |
| 118 | A message fails if two leaders die under it within a minute. Its callback hears of it, or it is kept | The survivors cannot tell that from a handler that ends nodes. Not tried | `two-deaths-fail-message` |
| 137 | If the group that decides a resharding fails at its end, the service takes no updates in other groups | It is an atomic commit. A timeout was tried, and lost an acknowledged update | `reshard-outlives-coordinator` |
| 248 | Cheap updates behind under a second of costly ones are `overloaded` | The fix of bug 213 caused it: `Admission` prices each waiting update at the recent mean. It stays, since the overload outlasted its cause before. Found by the tester of the fixes to load (a model) | `cheap-updates-shed-behind-costly` |

Under cluster version 2, which lasts until `stillframe upgrade`, bugs 6, 10, 26, 44, 48, 54, 56, 62, 63, 69, 91, 106, 116, 134, 147, 209, 231, 237 and 250
remain, since their fixes change what replicas exchange or compute. Nodes of 0.2.0 keep all of their own.

## Not yet checked

**79 and 80** (overload on many groups, and a burst of scans). 0.3.0 has changes for both. Their scripts need a quiet machine.

## Left by a fix, and not reproduced

| | What may happen |
|--:|---|
| 6 | A table that declares nothing is not checked if a helper reads it, or if the update that writes it has no shard key |
| 10 | After a rollback, a record that is made in an old one's place is taken for it, and gets its hidden fields |
| 11 | A group that a node of 0.2.0 leads ignores a deployment's fence |
| 16 | A timer that 0.2.0 set is judged by whether the running version calls `cancel` |
| 18 | With two groups of one replica, a new group's fast clock may stay ahead |
| 23 | A restored folder that has already run, copied over data of 0.1.0, is not noticed |
| 47 | An empty disk takes the epoch of an unfinished `upgrade`, or of a command other than `group add` that 0.2.0 left unfinished |
| 56 | A receipt from before cluster version 3 is sought only in the named shard and the first |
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
| 171 | If 0.2.0 has deleted a removed service's last jar, any jar that has run may take its timers, even with another type |
| 201 | A message's argument may take 64 MiB once decoded |
| 204 | Heavy writes are mostly `overloaded` while a replica copies the state over a slow link |
| 209 | A deployment may change the constructor of a record that a shard key is taken from. Retries are safe, but rows stay in their old shards |
| 212 | A handler whose many slow calls take other arguments in each try never ends, and its queue waits for `skip` |
| 218 | A row with two spare releases holds them until another is awaited. Two large lone ones can unload each other |
| 234 | If the deploying node dies before it takes an offer back, a version that never ran stays on record |
| 237, 250 | Static initializers, and constructors that convert an argument, keep the old prices and the old `==`. A method at the JVM's limit of 64 KiB may no longer load |

## Suspected, or excused by the manual, and not yet shown

| | What may happen |
|--:|---|
| 139 | JDK work that the budget misses restarts a majority. A cold node replies late |
| 140 | Small stores, or returning replicas at the peak, stall under overload. Floods of large values and one hot key were tried, and did not |
| 141 | Near a budget, one node refuses what another answers |
| | A read that stays in one group, sent to a voter of it, can fail while the only reader is overloaded, since it is relayed (seen once) |
| | A backup of 0.2.0 that 0.3.0 restored is blank to nodes of 0.2.0, and then stays stuck (seen once) |
| | Each follower of a table has its own ration of retries, and only the replica that is asked keeps a followed table's longer past |
| | `timers cancel --all` may miss a shard that moves meanwhile (six tries did not show it) |
| | `reshard` allows `shardOf(Other.class, key) == cx.shard()`, though it changes what that means |
| | If only groups that 0.2.0 added can vouch, `group remove` of one that is down may lose a removed service's rows |
| | `rotate` is not refused from a copy of the folder from before a `replace` |
| | The sandbox differs from plain Java in small ways, each seen once: a replaced exception loses its cause, a `Matcher` misses changes to its `StringBuilder`, `%h` differs, and `DateTimeFormatter.parse` refuses "UTC" |

The work toward 0.3.0 also admits that P11 is not met at 120 groups, that 7% of pages timed out in a twenty-fold surge, that the drill fails from cold on 8 cores,
and that a lagging reader once cost half of all pages for 5 s.

The simulator asks nothing of P8 under a partial partition. `LinkMessageFuzzTest` lets a replica stop if its peers contradict each other.
