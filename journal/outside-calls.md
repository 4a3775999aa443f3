# Outside calls

**The problem.** An issue tracker that charged cards and sent webhooks needed an outbox table, leases, retries and a second program.

## The rules

1. A block stores the beginning of each try, with the doubt that it may take effect, and the time of the next. The try is sent once that block is certified.
2. The block that posts the callback's letter also ends the call. From there the callback is an ordinary message.
3. A callback hears that a call had no effect only if no try can have had one.

A leader keeps nothing that matters. After a crash at any point, the stored time of the next try comes, and the key is the same.

## Options

| Where a call lies | Verdict |
|---|---|
| In a queue of messages | One slow call would hold up all behind it |
| In rows of its own kind | Reshardings, drops, erasures and the checks of deployments would each need a second path |
| In a timer that is due when the call's time is up | The leader would have to find calls among millions of timers, and keep each one's back-off in memory |
| In a timer that is never due, with an index by shard, endpoint and next try | Chosen. All of those mechanisms carry it, and a leader reads only the head of each endpoint's index |

| When a try is stored | Verdict |
|---|---|
| Only its end | Saves a block. But a new leader could not tell an untried call from a charged one, so every failure would be unknown |
| Its beginning too | Chosen. It writes the request to the log once more for each try, and a failover delays the tries under way by their timeout |

| How a call is doubted after a loss or a restore | Verdict |
|---|---|
| The group stores the time of day of its loss, and doubts older calls | Removed (`d6dadde4`). The mark stayed behind when a shard moved, so a charged call was told "no effect". It also trusted wall clocks |
| Every call is rewritten at that moment | Unbounded work in one block |
| A call stores the last loss or restore that its group knew of, and is doubted once that differs | Chosen. Every group hears of a loss before the loser serves again, so moves need nothing new |

The JDK's HTTP client resolves names itself, so it cannot connect to the address that was checked. Netty's can, and serves all endpoints.

A customer's secret is derived from the endpoint's, since a stored one would lie in rows and backups. So one customer's cannot be rotated alone, except by giving it another name.

A group that has never had an endpoint pays one look-up of a resident row for each block, and a node starts no thread.

An operator's retry is a new call, with a new idempotency key. So one that may have taken effect is retried only with `--even-if-done`.

## Measured

The scripts are in `system-tests/src/test/scripts/p16-outside-calls`. Each ran with all its nodes, its client and its provider on two cores, of a machine
whose load average was 60 to 170 on 32 cores.

| Script | Result |
|---|---|
| `invoices-are-charged-once`: three killed leaders, a move, and 15% of requests never answered | 1,000 invoices, 1,235 requests, 1,000 charges and 1,000 callbacks |
| `calls-a-second`: one group of three, updates of 200 calls, replies after 100 ms. Rounds of 10 s from a cold start | 839, 1,807, 2,307, 2,310, 2,768, 1,569 |
| The same again | 596, 1,340, 2,404, 1,337, 2,088, 3,364 |

The last four rounds average 2,240 and 2,300 calls a second, against a target of 2,000. Two of those eight fall short, and no quiet machine was tried.

`standardwebhooks` from npm accepted a node's signatures over HTTPS, with two keys in rotation and a body beyond ASCII, and refused an altered body.

## What stays

- A callback has no shard key, so a call that it makes blocks a split. Passing the first call's key on would need a new field in letters.
- A restore, or any one group's loss of updates, makes every group doubt all its older calls.
  Every group records a restore's frame, also one with no endpoint. Otherwise a call could escape that doubt by a move, after a second restore.
- Each group has a copy of the endpoints, by [one revision](endpoint-revisions.md). `endpoint list` reports groups that differ.
- Concurrency is limited for each group. There is no limit on a rate, nor one for the whole cluster.
- Sixteen slow customers together can fill an endpoint. One can take half.
