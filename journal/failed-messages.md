# Failed messages, full groups and timers

## A handler's bug lost its message

With no callback, a failure left one line in a log. Now the message is a row of its receiver's group.

| Option | Verdict |
|---|---|
| Leave it at the head of its queue until it succeeds | Keeps order, but one bad message stops a pair of services. The manual promised that the next one runs |
| Keep it at the sender | A full receiver would not grow. But it needs a reply for every failure, and the receiver could not bound it |
| Keep it at the receiver, and retry it as a new message from the shard to itself | Chosen. A retry is exactly once by the existing counters, and needs no second path to a handler |

**The bound.** Dropping the oldest loses data, and blocking stops a queue. We block, since an operator sees that and loses nothing.
The first design did so for every failure. But a handler may throw `Rejected` all day on purpose, and such a program would have
stopped once the store filled. So 0.2.0 gave rejections half of the room, and after that only counted them. That was wrong:
11,762 of 30,000 were dropped, and `retry --all` then showed a healthy cluster. They still get half, and then block.

## A full group could not shrink

A growing message was retried for ever, and the delete behind it never ran.

| Option | Verdict |
|---|---|
| Let a shrinking message overtake | `put k` and then `delete k` would end with the row present. A wrong answer |
| Give handlers a reserve above the limit | A steady sender uses it up, and the limit has merely moved |
| Set growing messages aside, and run them when there is room | The same reordering, only later and unseen |
| Fail any message that has waited some seconds | A group that is full for a minute would turn a queue that heals by itself into thousands of failures |
| Try the messages behind without committing them. Only if one would make room, let those in front use a reserve | Chosen. The rest failed at first, which broke the order. [Now they wait](bugs/bug-017-full-group-fails-messages.md) |

The search must see past the sender's window of 1,024, so the receiver asks for further slices. That request also carries the
reason for the stall, which is how the sender's `status` can give depth, age and cause together.

A queue that is itself full of growing messages admits no delete. `messages skip` is for that.

## Timers

A timer is two rows of its sender, written by the update like any others. So atomicity, the limit on memory, backups and moves
needed no code of their own. The leader finds the next due time with one search for each shard that has timers, once a block.
A wheel in the leader's memory would have to be rebuilt from a million rows at each election.

Measured on two groups of three, on a machine whose load average was 66 to 105 on 32 cores. One run each, in this order from a cold start:

| Timers | Mean and worst lateness |
|---|--:|
| 100 over 3 s | 59, 245 ms |
| 20,000 over 4 s | 110, 1,069 ms |
| 50,000 over 5 s | 13, 74 ms |
| 10,000 at one instant | 172, 250 ms |

The second row misses the target of a second. The third, at twice its rate, suggests the cold JIT and the crowded machine; it was not
repeated on a quiet one. The six idle nodes took 0.086 cores with no timers, and 0.061 with a million, which took 92 MiB.

## A backlog of timers

0.2.0 turned every due timer into a message at once. With 737,000 due, the queue was far past its bound and refused other updates,
and a deployment, which read the whole queue into a list, ran the leader out of memory.

| Option | Verdict |
|---|---|
| Leave timers out of the queue's bound | Nothing is refused, but a message waits behind all of them, and a resharding cannot drain the queue in its 2 s |
| Stop at the first timer whose queue is full | One receiver that is down would hold up a shard's timers for all others |
| Move passed-over timers to rows for each addressee | Writes each twice, and a resharding of the addressee would have to merge those lists |
| Give timers a share of each queue, and remember in the leader where each addressee was passed over | Chosen. It stores nothing, and can be forgotten at any time. Timers set for the past are found by their rising ids |

The first version sent one share every 180 ms, since a queue is pruned only in a block, and nothing asked for one. An acknowledgement
now does, while timers are due.

## Timers in a resharding

Merging 4 shards to 2 stranded 20 of 40 timers, which still named the old shards. Passing them on at the receiver lets a later
timer overtake, so the sender now finds the shard when the timer is due.

A service's own timers must go to the shard that may cancel them, which is that of the setter's shard key. Copying them with the
tables would need room for them twice, and a generation in their keys. They are moved after the decision instead, soonest first:
only sorted ones are sent, and `cancel` also looks in the shards from which its own came.

A merged shard's counts of messages cannot simply be deleted. A later split brings its name back, and a late copy of an old
message or acknowledgement would then pass for a new one. So the counts are kept as rows of the heir.

The simulator's checker of P10 found that a handler could see a time before its timer's, once each group corrected its own time
(11 of the first 344 seeds). Holding the message until the receiver agreed could block a queue for hours, so the handler is shown
the timer's time instead.

## Hot checkouts

The guess was that messages and their acknowledgements would be the limit. Three groups of three and the generator shared eight
cores, at scale 0.05, with nothing but checkouts of one product and whatever was in each cart.

| Checkouts a second | p50, p99 | Slowest order settled | Nodes' cores |
|--:|--:|--:|--:|
| 3,000 | 45, 78 ms | 80 ms | 4.0 |
| 6,000, with a profiler | 297 ms, and 1.5% refused | | 6.5, so the machine was full |

In the second run all work on messages, the handlers included, was 11 to 13% of a leader's samples, and the `message` package 5 to 7%.
The collector took 22 to 25%. Deliveries and acknowledgements already go once a block for each pair of shards, and a block's changes
hold each counter once. So nothing here was changed. 10,000 a second was not tried.
