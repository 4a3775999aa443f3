# Bug 1220: a backfill that reads its own shard loses updates

A [backfill](../backfills.md) marked `@ReadsOwnService` numbered 1,000 rows from a counter, which it got with `cx.call`. On real processes the counter ended at 6, which was the
number of steps. The same code was right as an ordinary update, and as an `@Atomic` backfill.

**The cause.** Such a read sees the shard at the update's frame, and a later change of what it read is a conflict. But a step's rows are one update. So a row's read
did not see the writes of the rows before it, and did not conflict with them either.

| Option | Why, or why not |
|---|---|
| Refuse the mark on a backfill | A plain backfill could then call no read of its own sharded service |
| End a step at the first row whose read meets the step's writes | A replica that reproduces the step has the answers, but not the rows that they came from |
| **One row in each step of such a method, unless it is atomic** | Chosen, and the only one built. Each row is then an ordinary update. An atomic step's reads see its writes, so it keeps its 100 rows |

**Test.** `BackfillTest.itsReadsOfItsOwnShardSeeWhatItsEarlierRowsWrote` failed before the fix. `ChangeBugs` plants the bug again.
