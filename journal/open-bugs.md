# Open bugs

Worst first. Each that has been shown on real processes has a script in `system-tests/src/test/scripts`, which `expected-failures` there lists.
A bug with a file `bug-NNN-*.md` is fixed, except for what stands here. New bugs are numbered from 143.

## Shown

| | What happens | Cause, and what was tried | Script |
|--:|---|---|---|
| 40 | The disk of a group's only replica serves alone after the group has grown, if no peer can reach it | Its files are those of an ordinary restart of a group of one. It is fixed with a peer up | `old-disk-no-peer` |
| 6 | A `put` in the wrong shard is acknowledged, in a table that declares nothing and is scanned or read by other keys | Nothing says whose its rows are. It is refused for declared tables, and for those that are only read by key | `scanned-table-misplaces-rows` |
| 10 | After a rollback, a row that is deleted and made again in a later update loses the newer version's fields | They go with the delete. Refusing every such delete would stop outboxes and carts during a rollback | `remade-row-drops-field` |
| 217 | After a rollback, a list that is stored with changed items and copies of the old ones gives the changed items no hidden fields | It cannot be told from adding items. Found by the tester of the last fixes (a model), in one run | `kept-field-lost-beside-list-copy` |
| 209 | A keyed retry runs twice, after a deployment changes the constructor of a record that the shard key is taken from | `Listing` (bug 177) leaves out the constructors of an argument's components. Found by the tester of the second fixes (a model). Not tried | `retry-after-component-shard-key` |
| 210 | A collection of collections that was removed under 0.2.0 returns with another type, and reads as empty | `FieldKinds` (bug 170) tries one level only. Found by the tester of the second fixes (a model). Not tried | `old-nested-field-retyped` |
| 211 | Timers that were set before their table was declared are parted from their `cancel` by a split, and run | `TimerCheck` (bugs 16 and 179) trusts today's declaration. Found by the tester of the second fixes (a model). Not tried | `declared-split-parts-timers` |
| 56 | Behind a proxy that resends, a committed update is reported as refused | A verdict covers only the proxy's last try. The manual now forbids resending. Doubting refusals that come through a gateway was not tried | `resending-proxy-denies-commit` |
| 69 | `verify` accepts an invented `trace` | No signature covers it. That needs a new format of proof, which was not tried | `verify-accepts-edits` |
| 201 | A few arguments of 2 MB that decode to 60 MB each end the node of a full group | Parsing has a fixed allowance, which is reserved in no room. Not tried | `wide-arguments-end-node` |
| 204 | A replica that copies the state over a slow link stops every update of its group, for 50 s in one run | The fix of bugs 73 and 74 refuses updates once the kept log has taken its share, with no floor. It stays, since before it the source ran out of memory. Found by the tester of the fixes to memory (a model) | `slow-copy-stops-updates` |
| 206 | After a forced election, other groups' readers stay unready until the new history is as high as the lost one. Their answers are right | `Feed.receive` does not notice a newer term at a lower height. Found by the tester of forced elections (a model). Not tried | `forced-election-strands-reader` |
| 212 | A handler with too many calls neither runs nor fails if each takes over 10 ms, so its queue waits for `skip` | `InboxJob` (bugs 89 and 175) fails it only once one try makes 1,001 within 10 s. Found by the tester of the second fixes (a model). Not tried | `distant-handler-never-ends` |
| 85 | One large write on a slow link causes endless elections | Heartbeats queue behind it, and patience assumes 40 MB/s. Not tried | `slow-link-endless-elections` |
| 213 | A burst of costly updates is let in whole. Half fail after 5 s, and the group refuses all others meanwhile | `Proposer.receive` (bug 81) admits any number for 300 ms, and sheds none that is queued. Before that fix the others were served, late. Found by the checker of the promises (a model). Not tried | `update-burst-outlasts-cause` |
| 92 | One group's slow disks make a healthy group refuse updates | Updates that wait for it count as the leader's backlog. Not tried | `slow-group-refuses-others-updates` |
| 165 | Long reads on the only reader make updates miss their deadline | An update's reads wait behind them on the slow lane. Found by the tester of the core (a model). Not tried | `long-reads-refuse-updates` |
| 202 | A full group refuses a read that goes through a few megabytes of rows | The fix of bug 35 counts all that a call has decoded, also what it has let go of. Only the price of small numbers was mended | `decoded-rows-refuse-read` |
| 96 | Honest calls of a method fail on a node where a call of it has hung in the JDK | The node bans the method. Not tried. The bug's two other scripts pass | `beside-stalled` |
| 214 | A version that only adds a table or a constant is refused, if a shard key's constructor uses a static field of that class | The fix of bug 177 caused it: `Listing` digests whole static initializers. Found by the tester of the second fixes (a model). Not tried | `new-table-called-new-shard-key` |
| 216 | After a rollback, an update that moves a record with hidden fields is refused if it also overwrites a record of that type that has none | `UnknownFields.restore` takes such a row for no place. The fixes of bugs 174, 207 and 215 expose it. Found by the tester of the last fixes (a model). Not tried | `move-refused-beside-plain-row` |
| 173 | A rollback is refused across a change, under 0.2.0, of a read that only its own service calls | The rule of bug 7. Sparing it needs a graph of calls. Found by the tester of the fixes to deployments (a model) | `upgrade-ends-rollback` |
| 106 | A move that was undone begins again | The command polls with the request that begins a move. Not tried | `undone-move-begins-again` |
| 109 | Replies are lost after a TLS half-close, for large relayed answers, and at SIGTERM with no majority | No lingering close; no room for relayed answers; a drain does not shorten deadlines. Not tried | `tls-half-close-loses-replies`, `relayed-answer-closes-connection`, `sigterm-drops-calls` |
| 111 | Behind nginx, a rolling restart fails calls with short deadlines | A node listens before it can serve. An update now waits for its deadline on a node that knows no application yet (`StartingNodeTest`) | `nginx-restart-fails-calls` |
| 112 | A host cannot be renamed under TLS, and a replaced machine exits with 1 | The certificate names the old host; `RosterFile.load` throws. Not tried | `edit-host-tls`, `replaced-exit-status` |
| 203 | The test kit cannot read a map with a very long key, or half a surrogate pair in one | It parses as a node does, which is row 141. Found by the tester of the fixes to the clients (a model) | `testkit-cannot-read-keys` |

Under cluster version 2, which lasts until `stillframe upgrade`, bugs 6, 10, 26, 44, 48, 54, 56, 62, 63, 91, 116 and 147 remain, since their fixes change what replicas exchange or compute.

## Not yet checked

- **79 and 80** (overload on many groups, and a burst of scans). 0.3.0 has changes for both. Their scripts need a quiet machine, and have not been run on it.
- **78, 83, 93, 94, 98, 100, 101, 110 and 113.** Their scripts pass, but for `upgrade-old-verifier`, whose set-up asks for a proof with no key. Nobody has found their causes gone, or seen a test fail without the fix.

## Left by a fix, and not reproduced

| | What may happen |
|--:|---|
| 10 | A group that never ran the newer version, and is then given a shard, carries hidden fields but refuses nothing |
| 11 | A group that a node of 0.2.0 leads ignores a deployment's fence. A message that fails between two groups' snapshots is checked by neither |
| 16 | A timer with no owner can be parted from its `cancel` if only a later version calls that |
| 18 | A read's `cx.now()` may show a leap in another group's stamps. With two groups of one replica, a new group's fast clock may stay ahead |
| 23, 24 | A restored folder that has already run, copied over data of 0.2.0, is not noticed. Nor is a copy from before the first deployment that replaces every replica's data |
| 44 | A read takes a token of the lost history. A handler whose run was lost runs again. A group of empty disks that is forced through the raw route is not kept apart |
| 45 | After a power cut, damage to the last seconds of a log can look like a torn write |
| 47 | An empty disk beside the file of an unfinished `upgrade`, or one that 0.2.0 left unfinished, takes its epoch |
| 48 | A drop's second round does not check its reservation. A `group remove` that fails midway may leave another group marked |
| 51 | An edit that strikes a group out of a 0.1.0 file, and moves the ports to match, passes |
| 55 | Code that only the JDK calls on a shard key is not compared, nor is a rollback's |
| 56 | A receipt from before cluster version 3 is sought only in the named shard and the first |
| 64 | An `Error` from an accessor may escape while a call is moved |
| 65, 95 | An update that passes an id or the time to calls of over 250 ms can get `conflict` under load |
| 73, 74 | A change of leader can restart a copy. A rebuild after a differing digest is not paced. A checkpoint's pin is never given up |
| 76 | With 10 or 12 long replies at once, a replica ran out of memory in one run of seven. The cause is unknown |
| 104 | `BitSet` is refused, and four rare patterns are `over_budget`. `docs/determinism.md` lists them |
| 105 | Messages wait while only the link between two leaders is cut |
| 106 | `messages skip` cannot free a queue that is larger than the reserve, and says so |
| 116 | A lost resharding that cannot be repeated keeps its group apart, and only a backup leads back |
| 116 | `deploy` and `timers cancel` were not run while every group is apart |
| 118 | A message fails if two nodes die under it within a minute |
| 130 | Elections under all-to-all messages over 256 shards were not tried again |
| 171 | A jar that has run before skips the check of waiting timers, even with another type of argument |
| 172 | A collection of collections may return with another type in a moved row, as in bug 210 |
| 177 | `Recipes` drops repeated operands, so the keys `a+b+a` and `a+b+b` may look alike |
| 181 | A half-deployed shard that is then moved may leave its `PossibleHome` naming the wrong group |
| 208 | A rollback from the fields `m, b` to `a, m` is taken, though `a` became `m` and then `b`. It misreads only if `m` is no longer written |
| 218 | A row with two spare releases holds them until another is awaited. Two large lone ones can unload each other |

## Suspected, or excused by the manual, and not yet tried

| | What may happen |
|--:|---|
| 131 | Stalled inboxes, or updates that wait for a paused shard, crowd out healthy work with no reply |
| 132 | With no thread or descriptor to be had, a peer is never dialled again, or a listener runs on the wrong thread |
| 133 | A pipelined `Expect: 100-continue` hangs. A drain closes connections that are in use |
| 134 | Retired signing keys count toward a proof, the old majority is enough for 60 s after growth, and a replaced machine keeps `cluster.key` |
| 135 | A proof shows neighbouring keys, and unsalted hashes of their values |
| 136 | A failed message that is retried runs out of order. A queue between groups has no hard bound |
| 137 | A group that fails at the end of a resharding holds up the service in healthy groups |
| 138 | With one or two votes, a restart waits for replicas with no vote. Of three, one down and another restarted stall the group |
| 139 | A long update holds its group for 1 s. JDK work that the budget misses restarts nodes. A cold node replies late |
| 140 | Small stores, one hot shard and floods of large values collapse or stall under overload |
| 141 | Near a budget, one node refuses what another answers. Nodes refuse map keys that they write |
| 142 | The manual has caveats that excuse broken promises, and pages that disagree |
| | A read that stays in one group, sent to a voter of it, can fail while the only reader is overloaded, since it is relayed (seen once) |
| | A backup of 0.2.0 that 0.3.0 restored is blank to nodes of 0.2.0, and then stays stuck (seen once) |
| | Each follower of a table has its own ration of retries, and only the replica that is asked keeps a followed table's longer past |

The work toward 0.3.0 also admits that P11 is not met at 120 groups, that 7% of pages timed out in a twenty-fold surge, that the drill fails from cold on 8 cores,
and that a lagging reader once cost half of all pages for 5 s. Seeds 41020905, 41171299 and 41231125 failed with "too many proofs", and were not traced.
