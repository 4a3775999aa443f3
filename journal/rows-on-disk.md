# Using rows that may lie on disk, and counting room there

## The problem

About 260 calls in 70 files read a state, many on the replica's thread, and all assumed that every row was in memory. Room was heap too, so queues
competed with rows for it. Five reserves tried to keep handlers from waiting for each other, and bugs 300, 320 and 328 were what they left.

## Misses

The rule is that only a worker's job may wait for a page. Anywhere else a miss throws, so a forgotten caller fails in the simulator and does not merely run slowly.

| Caller | Chosen | Not chosen, and why |
|---|---|---|
| An update | The run sees an absent row, goes on, and is thrown away. One round finds all misses that do not depend on each other | Stopping at the first miss takes a block for each row. Running it on a page worker would need a second watchdog, and a second budget of memory |
| An update with a chain of dependent misses | After four rounds it may wait, twice as often in each run | Never waiting would make an update with 1,000 such rows miss its deadline for ever. Holding its pages until it ends needs a bound on all such holds, which can deadlock |
| A chore on the replica's thread | Its block is discarded and made again without it. Every chore already had to survive that | Chores use what the replica's thread owns, so they cannot move to a worker. A check before each read would be one more thing to forget |
| Holding loaded pages | Until no load has been needed for half a second, or later ones need the room | A hold for each job must be released on every path by which a job ends |

## Room

Rows and queues have separate rooms, so neither waits for the other, and only clients are held back by one queue's limits. A handler waits only when the queues' room
[runs short](bugs/bug-700-outage-fails-relayed-messages.md). That deleted the clients', the swelling, the lent and the deletes' reserve, and the rule for stuck handlers.

The margin of a tenth stays, with its search for a message that deletes. Without it a delete that is sent behind an insert would wait for an operator, which
0.3.0 did not need.

## Expiry

| Option | Cost |
|---|---|
| A hidden index by time | Two more writes for each put. Moves, reshardings and erasures must carry it, and a new declaration must build it |
| A timer for each row | The same, and a message for each delete |
| Scanning every expiring table all the time | A table larger than memory would never leave the disk alone |
| **The leader notes when each stretch of 1,024 rows is first due** | Nothing is stored. A stretch waits a twentieth of the lifetime, so a row is read about 20 times at most. A new leader reads the tables once |

The time is a field of the row, and not that of its last write, so it needs no new format, and the application can see and renew it.
