# Many groups' replicas in one process

Consensus was 4% of a voter's work. The rest was mostly what each process pays for itself: wake-ups, sends, syncs and compilers.
[The layouts](layouts.md) and [the one sync](one-sync.md) have their own entries. This one is about the node at run time.

## What is shared

| Option | Why, or why not |
|---|---|
| Only the JVM, with a thread and links for each replica | A prototype cost 622 µs an update in groups of 3, against 696 with separate processes |
| One identity for the process, and a group in every message | It would change every protocol, and saves no send or sync that the next option does not |
| **A seat for each replica, and one with no group for the node** | The prototype of one thread, link and sync cost 504, and 424 with all leads on one node. Protocols stay as they are, and a node outlasts any of its groups |

The node's own seat works like a reader with no vote, and takes every client's call. A held replica keeps its own view of the frames, a small store, and
lanes that start on demand. Sharing those was not tried. They keep one group's reads from stalling another's, and let a failed replica be dropped whole.

## Gathering

Blocks that begin at one tick are ready a moment apart. In the simulator, with 12 groups of 7 and 4,000 updates a second, the nodes sent 5,400 frames a second.
A round now waits up to 1 ms for young jobs, which left 2,854, and an update's median went from 15.3 to 14.2 ms. Asking the node's own replicas for the deployment
accounts for about 100 of those frames. One grid for late followers' appends changed nothing in that run, whose groups all began together.

On real nodes that were short of CPU, elections left the leads on several nodes for good. So a lead now returns to the first willing node in line, and a leader
tries the followers before its usual reproducer once a second. Those two were not timed by themselves.

## Failures

- **A held replica's exception ends only that life.** Every event and job of a replica passes through `HostedReplica`. Its next life begins only when no job or
  write of the last is under way, so its disk sees an ordinary crash.
- **One death under a long call is enough** to refuse it for a minute. Separate nodes allow two, which here would cost every group of 3 its majority. The price
  is that an innocent call of over 40 ms, whose node was killed, is `unavailable` for that minute. That time is by the clock. The quickest known death, one allocation
  beyond the heap, took 289 to 443 ms in a small JVM, which collects first. Announcing every run before it starts would cover any death, but cost a send for each block, and
  fail innocent calls at most kills. A run that has really allocated 96 MiB stops its whole method. So two vast allocations with different arguments can still end two nodes.
- **A damaged page or a failed state file ends only its replica. A failed log ends the node.** After a failed sync, only a replay of the journal can restore what
  that log had confirmed.
- **A node is ready while one of its groups is down.** Otherwise that group would take all of its nodes out of a load balancer.

The first shared seeds found an older mistake. A node with no group could learn of a deployment between choosing its code and asking whether that was current,
and then refused an update for good as `not_found`.

## Measured

On 32 quiet cores, 12 groups of 7 at 60,000 pages a second cost the voters 3.1 to 3.7 cores on shared nodes in three runs, and 8 to 9 on separate ones. That was before
the gathering above.

The next figures are from four cores of a machine that was heavily overloaded by other work. Twelve groups of 3 were on three nodes, and one client sent updates one at a time.

| Event | The slowest update, ms |
|---|---|
| None | 37 |
| Another group's update runs into its limit of 1 s | 29, 63 |
| The node that leads all 12 is killed | 130, 375, 530 |
| It is frozen | 574, 659, 688 |
| The killed node starts again, and takes the leads back | 232, 240, 386 |

No update failed. In the simulator, a kill cost 61 to 363 ms on shared nodes and 17 to 268 on separate ones. A freeze cost 360 to 413, against 303 to 308.
