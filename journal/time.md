# The time of day

## The problem

`cx.now()` and timers used the stamp. Stamps follow the fastest clock that anyone has heard, and after a full stop the first leader
took the downtime from its own wall clock. One node of three that was 8 hours ahead therefore fired every timer at once. Stamps cannot
fall, so the error outlived restarts and a restore.

## What was considered

| Design | Why not |
|---|---|
| Only take the downtime from a majority | Nothing then mends a time that is wrong already, or that a majority once set wrong |
| Slow the cluster clock until the day catches up | At half speed 8 hours take 16, and deadlines and windows are measured in stamps |
| Put the time in each header | Readers, fetches and moved calls would each have to carry it |
| A majority of the whole cluster | A group that is cut off must go on, so only its own majority can be relied on |
| **A row with the difference, set by the group's majority** | Chosen. Rows already reach every reader, proof and backup |

These were ruled out by argument, not built.

## The rule

Once a second a leader asks its voters for their wall clocks. Some right clock has reached the latest time that a majority has reached,
and some right clock has not passed the earliest that a majority has not passed. The leader keeps its own time, which runs with its
monotonic clock, between the two. With every voter heard, that is the median. With two of three, of which one is wrong, nobody can
tell which: the time stays where it was, and `status` says so. After a full stop that is the earlier clock, as a late timer does less
harm than an early one.

If a stamp plus the skew is over 250 ms from that time, the leader first writes a new skew, in a block stamped just after the last. So a stamp that another group has
pulled hours ahead shows in no update or read. A timer also waits for the leader's own time, so the 250 ms never make it early.

That was not enough. Between polls the leader's time runs with one monotonic clock, and about 1 seed in 100 fired a timer 30 to 110 ms
early when that clock gained. Excusing the gain in the checker hid a breach of P10. So a timer that seems due has the clocks read again,
at most every 10 ms, and goes only up to a time that a majority's have shown. Where no majority agrees, a clock that shows less than was
vouched for is passed over, or it would stop all timers ([bug 301](bugs/bug-301-one-clock-and-one-down.md)). A group of one goes by its own wall clock, plus what that was last seen to be behind.

A group of one has no majority to ask, and its clock alone would move its timers. It asks the next four groups, and goes by those that it
has heard if it has to start without them. Its timers and expiry then count no downtime ([bug 1361](bugs/bug-1361-fast-clock-at-start-expires-rows.md)). While it hears no majority, it goes by the slower of its monotonic and wall clocks: by the
first alone, it ran 1.5 s ahead in 3 seeds of 21,600. A wall clock that is 2 s or more behind has jumped, and is not followed.

## The cost

Two small messages a second for each follower, and one more row for a read that calls `cx.now()`. A new leader's first poll runs
beside the commit of its first entry. If the clocks that answer disagree, it waits 150 ms for the rest.
