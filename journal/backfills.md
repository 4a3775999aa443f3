# Backfills

## The problem

To fill a new field, a user had to write an update that pages through a table, and a program that calls it on each shard by name and keeps
its place. A resharding in the middle made those places meaningless, so rows were missed or visited twice.

## The rule

A row is visited exactly if it lies before the place of a *part* that it is in. A part is the keys that pick shard `i` of `n`. Each shard keeps its parts'
places in one row, `VisitedRows`, which changes in the transaction of the step's writes. So no crash can part the two. A move carries the row. The block that
decides a resharding gives it to the heirs, which are always in the same group. After a merge, the shard goes on from the least place, and passes over the rows
that another part has visited.

## The options

| Who keeps the place, and who drives | Why, or why not |
|---|---|
| The command does both | A killed command loses its place, or repeats a step. Methods would have to be safe to repeat |
| A message that each shard sends itself | A resharding waits until the service's messages have arrived, and a split must make two messages of one |
| The state, and each leader, as in erasing | It needs no command to stay running. But it needs commands to start, pause and list, a record of failures, and its own way of yielding |
| **The state, and the command** | A step is an ordinary update, so admission, quotas, loans, fences, reproduction and failover apply unchanged. An interrupt is the pause |

Only the last was built. Starting again after each resharding would have been simpler than parts, but promises only "at least once".

Each row runs as its own update would, with its shard key, on the step's one transaction. Without the key, a method could write a neighbour's row in one
layout and fail in the next, and its timers would have no owner, which can prevent a split. A row that waits for a read does not stop the later rows from asking, so a step
takes as many rounds as one row does.

A failed step names no row. The command halves its steps until one row fails alone, which also finds the size at which heavy rows fit the limits.

## Checks

A quarter of the simulator's seeds reshard and move a service under faults. There `Backfillers` restarts a backfill again and again, interrupts it, and runs it twice at once.
`BackfillTest` has the scenarios, and `ChangeBugs` the planted bugs. The script `backfill-through-faults` uses real processes.

Random seeds caught the planted merge from the furthest place in 3 of 31. One planted edit was caught by no scenario, and was dropped: a step that gives a result
while a row still waits for a read or a loan. The leader looks for missing answers itself, and never commits such a run.

Two million rows took 37 to 38 s on a shared machine, about 53,000 a second. That was three runs of two groups of three on 4 shared cores, while a user's p99 rose from 15–21 ms to 23–24 ms. The command was `CONTROL=1 HEAP=512m ROWS=2000 system-tests/src/test/scripts/p1-stored-types/backfill-through-faults`. It was not tuned, since each group rests half of the time by design.
