# Moving rows, not calls

The row cache has been replaced by [the store](store.md). Rows that it lacks are still fetched as described here.

## The problem

A page is 87 sub-reads, up to seven deep, and a product page is two such waves. The design sends each call to a replica
of its group. That is some 26 message steps one after another. Each node sees only 714 pages a second, so batches stay
small unless it waits between them, and 26 waits do not fit in 30 ms.

## The alternative

Every node has every jar, and a read is a pure function of a frame. So the node that takes a read can run all of it, and
fetch only rows. The depth of the calls then stops mattering. What counts is the depth of the *data*: `quote` asks for
`discount`, which asks for `profile`, and so on, but all their keys are known as soon as the catalog's row is, and they go
out in one batch. A product page takes five round trips and a search four.

It also made the rest simpler. Depth, cycles and budgets are checked in one place, and exactly. A proof is the list of
rows that one node used. What is reused is a row, so nothing has to carry a result's depth, path and count. And a replica
that trails can hand a whole read to any other node.

## Measured

Commit `5da4313` has switches for the losers, which `f6a822c` removed. They were applied to `6826354` and changed every 10 s
during one run of `peak.toml`'s mix: 12 groups of 7 on two-core virtual machines, scale 1, every page checked. Each figure
is from the last 7 s of its turn. One generator was late for 1.9% of its requests, in the first seconds, so the run is
formally void. The present design cost 584 and 609 µs in its own two turns, so read no meaning into 10%.

| Design | Pages/s | CPU for a page | p50 | p99 |
|---|---:|---:|---:|---:|
| Rows move | 10,500 | 2,043 µs | 8 ms | 21 ms |
| Every call to another group moves | 10,500 | 2,503 µs, and 3,350 over its whole turn | 97 ms | 179 ms |
| Rows move, with the cache | 63,000 | 584 and 609 µs | 36 and 41 ms | 113 and 93 ms |
| Rows move, with no cache | 63,000 | 585 µs | 47 ms | 102 ms |

Moving calls was twelve times slower at a sixth of the peak, and was not tried at the peak. It had no reuse of results,
and its code had just become hot, so a version built for it would do better than this. It could not have fewer steps.

## Where calls still move

Rows lose when a method reads a great deal to return little, or when each key depends on the last row. A loop of a
hundred `get`s would be a hundred round trips. So a call that has waited more than three times running, or whose scan passes
256 KiB, goes to its group after all. No page of Quillmarket does.

## The cache saves no CPU

We expected it to halve the cost. With it 58 to 61% of rows are reused, and 30 a page are fetched. But a hit is two cache
misses in a large array and a fill is two more, which is about what a fetch costs once it shares a batch. It stays because
it takes round trips out of hot pages, and because it is what keeps `auth` and `promotions` from serving every listing in
a larger cluster.

Reusing results as well as rows was not built at first. `listing` takes the session, so its results differ for every user, and we
took the calls below it to cost less to run than a lookup would. [Some of them do not](result-reuse.md).
