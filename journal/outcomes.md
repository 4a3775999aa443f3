# The log holds outcomes

## The problem

An update stored the message of an `ArithmeticException`. Warm JVMs drop that message, so three replicas acknowledged one row,
and after a restart all three computed another. Any list of such differences is incomplete. Separately, service code ran on
the consensus thread, so one slow call of the JDK stopped each new leader in turn.

Both have one cure. If a block holds what its updates did, a replay runs nothing, and a run that is given up leaves no trace.
But then nothing checks the leader, where before a majority computed every digest.

## When another replica checks

| Option | What goes wrong |
|---|---|
| Log first, and void a disputed block with a later entry | The leader and one follower agree, acknowledge, and die. The rest, on another JDK, dispute the block and void an acknowledged update. Preventing that takes a second round of consensus on the agreement itself |
| A follower takes an entry only once it, or another, has reproduced it | The leader's own log can hold an entry that nobody will take. It has the longest log, so it wins elections, and after a restart it cannot tell which of its entries were vouched for |
| **Reproduce before the block enters any log** | One more round trip, with no sync |

The first two were only reasoned about. The third leaves Raft as it was, and makes whatever is in a log final. I expected its
round trip to be free, since the request for other groups' seals leaves when the block is cut. It is not: at 10 updates a second
on 3 groups of 3, with cold JVMs, a login's median went from 8.0 to 10.4 ms (86 logins each, and other changes in between).

What a follower is sent to reproduce is the old block format, so the code that runs a version 1 log is the code that checks a
leader. The answers to an update's reads travel only there, and are no longer logged.

Refusals are reproduced too. The release never ran a rejected update again, so a leader with a damaged row could reject
what it should have taken.

## One follower, or all

`updates.toml` at 1,500 updates a second on 3 groups of 7 with TLS, each variant on 8 cores of one otherwise idle 32-core AMD EPYC
virtual machine, at the same time. One run of 15 s, after 50 s. `reproduce_all_ms = 0` is the second, at `2614985`.

| Reproduced by | Cores | Login p99 | Checkout p99 |
|---|--:|--:|--:|
| **One follower** | 2.35 | 36 ms | 60 ms |
| Every follower | 3.07 | 41 ms | 69 ms |

One follower alone would let a damaged row sit in the others. So up to two blocks a second go to all, every bulk application
compares its root with the log's, and each replica hashes 256 KiB of its state again each second. The last also finds rows
that no update reads, which the release never did.

## The root stays in every header

A root every second would spare the leader its hashing, which was 26% of its service thread with logins alone. But a proof
for the heights between would need a second round of signatures over a root that the log does not hold, and a leader's
damaged neighbour row would enter a root unchecked. Followers get most of the gain anyway: they apply a second's blocks to
one draft, and work out the heights between only when asked.

## Giving up a run

The whole cut runs on the service thread, not each update: two wake-ups for each update would cost more than most updates
do. The jobs belong to that thread meanwhile. It can be given up only while inside service code, where the cut is between
two updates, so a new thread goes on with the same cut and nothing is rolled back.

The limit is on processor time. By the wall clock, a paused or starved machine would fail honest messages for good.

A call that ends its node cannot report that afterwards, so the node names each run that passes 150 ms to its group in
advance. An honest long update whose leader dies just then is refused for a minute. That seemed better than a cascade.

Not built: sealing while a long run is under way. The run's messages carry the block's stamp, so the block cannot be stamped
afresh behind empty ones. A stall therefore holds the group's seals for up to the limit.

## Wrong guesses

- Followers had loaded an application as a side effect of replaying its updates. Without that, a restarted follower loaded
  it at the first health check, and was not ready.
- Taking a peer's state in place of a long replay never won the race once replays ran no code. It was deleted.
- A command with no leader asked for a turn "now" rather than "in every turn", and spun through elections. Only the test of
  released formats, whose clock moves when the replica is idle, showed it.
