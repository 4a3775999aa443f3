# The manual's exceptions

A reader who had not written the code (a model) listed 42 exceptions to the promises in the manual of 0.2.0, and 14 places where its pages
disagreed. This is what became of each. The numbers are those of bugs.

## Gone

| Exception | Bug |
|---|---|
| Rejected messages past their bound were only counted. A full group failed accepted ones | 15, 17 |
| Handlers grew queues without bound | 75, 136 |
| A wall clock that was ahead at a start left the time ahead | 18 |
| Rows that were written during a deployment escaped its check | 11 |
| An older version dropped newer fields | 10 |
| Two commands at once could split the cluster | 46 |
| The folders of `init` or `restore`, put back, passed for the group | 23, 24 |
| Only one damaged disk could be silently so | 219 |
| Arguments were compared by 32 bits | 26 |
| `not_found` during `group add` | 60 |
| `reshard` inferred shard keys from rows | 5 |
| Any group with no leader stopped every follower | 137 |
| An innocent update was refused after its leader's death | 96, 118 |
| A full heap under load ended the node | 75, 76, 201, 239, 249 |
| A constructor's mutable copy changed stored rows | 62 |
| Retired keys, and the old majority after growth, certified new frames | 134 |
| A proof showed neighbouring keys, and hashes of their values | 135 |
| A replaced machine's keys still opened links | 134 |
| Java could not read map keys with half a surrogate pair | 203 |

## Still open

Each is in [the open bugs](open-bugs.md): an old disk of a group of one (40), a struck-out group (51), a resharding's last step (137), stuck
code that bans a method or restarts a majority (96, 139), overload with small stores or on 120 groups (140), and
nodes that differ near a budget (141).

## No fix is possible

| Exception | Why |
|---|---|
| A retried message runs out of order | It ran in its turn, and failed. To put the retry there would change acknowledged updates (136) |
| A group that has lost its majority waits for every replica, and one that is growing for those with no vote | The absent one may be all that remembers an update (138, 219) |
| A shard that is being handed over waits for the other group | To go on alone could give it two owners |
| The first start on data of 0.1.0 runs its last updates again | That release logged calls, and not outcomes. The changelog says how to rule it out |
| A table with enum keys that 0.1.0 removed returns only in an old jar | Nothing recorded the order of its constants |

## Allowed by the promises

These refuse or delay, and give no wrong answer: an operator's `skip`, `drop` and `force-election`; keys that last 10 minutes; `outcome_unknown`;
a minority that relays; reads with no token, and suspended machines; no transaction across services; reads across groups that are out of
touch; commands that need every group; followers that begin again, or stop at a row that they cannot be given; frozen nodes; a long update's
hold on its own group; backups that give up, and tokens after a restore; limits on connections; liars and hostile authors; open loopback and
unencrypted data; TypeScript's decimal scale; and log lines that repeat.

## Pages that disagreed

| They disagreed on | Now |
|---|---|
| The number of promises | `docs/promises.md` has P1 to P11 |
| The order of messages | For each pair of shards, also in `Update` |
| Lost rejections, rows written in a deployment, silent disks, two commands, map keys | The exception is gone |
| What no upgrade changes | Only the one from 0.1.0, as above |
| `bad_token` for a follower | `docs/http.md` points to the follower's rule |
| `now()` in an update | Between its arrival and its commit, also in `Context` |
| Limits on every machine | Counts are the same. `docs/determinism.md` points to what a small heap lowers |
| Applications that stall a node | `docs/architecture.md` claims it only of consensus |
| A missing field | `docs/services.md` points to the rule in `docs/types.md` |
| `settle()` and timers | It waits for none that is not yet due |
| The target for p99 | The brief's is 300 ms. The README names the benchmark's 30 ms as that |
