# One ledger of memory

## The problem

Reads, a leader's jobs, its inboxes and HTTP each kept a count of their own, and copied their room from the replica's thread. Each had worked out
its share once, at its start. So a shared node that gained a group had to restart, and a command that came next could find it down (bug 742).

## The choice

| Option | Why, or why not |
|---|---|
| `group add` waits for the restarts | It takes 15 s for each node, and costs elections in every group |
| Restart only the replicas | Each would have to catch up again before it counted toward a majority |
| **One `Memory` that any thread may ask, whose shares are worked out at each use** | A budget can change at any time. Each question costs a few divisions, and a sum over a dozen counters |

Each use has a `MemoryPool`. When a term ends, the leader's pools are replaced by empty ones, so a job that ends late has nothing to give back.
What a budget has borrowed of the node's reserve is computed too, and so cannot drift.

Three classes look like accountants, and stay. `KeyRoom` is a quota on replicated state, and keeps no count. `HeapAccount` measures what a codec builds, and
`DecodingRoom` passes that measure to a reservation. `HttpBudget` counts in its pool, and still chooses which lane sheds and bounds large bodies.

## What does not follow a new budget

A leader's held pages (2%) follow at its next term. The bound on spare code and the branches of a replica's small store follow at its next start, and that store never grows back.
