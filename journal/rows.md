# Letting an admin see and change rows

In a trial of 0.5.0, to look at one row took an export of 106 MB, and to change it took a deployment. A repair after a bad version had seven steps.

## The rules

1. **Each table has hidden methods, which use the context that service code does** (`RowMethods`). So routing, indexes, unique keys, loans, reproduction, followers and watches have no rule for them.
2. **A change writes only if the row or field has the value that it expects, and writes no other field** (`RowChange`). Values are compared as stored bytes, or else as the JSON that an admin sees.
3. **A row that is already as wanted is left alone,** and a file may change each field of a row only once. So order does not matter, and a second run needs no record of the first.

## Options

These were settled by argument.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does a scan run? | In an ordinary read, which merges the shards | In the pages that followers get. Those have no order across shards, and no index |
| Where does a change run? | In an ordinary update, which is atomic if the table needs that for a unique key | In a new command of the leader. It would need its own rules for moves, loans, receipts and reproduction |
| How many rows does an update change? | One | A batch for each shard would be faster, but one refusal would need partial results, and a resharding would have to sort it again |
| What if no value is expected? | `put` only adds a row, and `delete` is refused | Overwriting, which a forgotten option would then do |
| How does a run resume? | By rule 3 | By a file of progress, or by idempotency keys, which expire |
| What of `# comments`, CSV and `"7"` for 7? | The line and the cause are named | Guessing |

## Measurements

The tracker of the trial ran on three shared nodes of 3 groups. They and the commands had two cores of an Intel Xeon machine whose load average was 40 to 140, so these are rough. Each is one run.

Eight writers kept calling while a version overwrote `body`, and while [the runbook](../docs/operate/rows.md#a-bad-version-damaged-rows) undid that in 1,179 rows. All 3,874 rows then matched the writers' model, in `body` and in every field that they had edited.
So did all 3,509 in a second run, in which `put` was killed after 64 changes, and a node was killed while it ran again.

| In a table of 30,000 rows with five indexes | Time |
|---|--:|
| Over HTTP, the median for 1, 100 and 5,000 rows by key | 5, 19 and 228 ms |
| The same for about 100 and 5,000 rows by an index | 18 and 300 ms |
| The same for one change | 23 ms |
| A page of 50 rows in the console | 0.2 s |
| `stillframe rows` for one row, with the JVM's start | 6.3 s |
| A file that changes every row: the dry run, the run, and a second run | 20, 35 and 8 s |

## What remains

- `stillframe log` names who made a change only for as long as it keeps the block. The archive keeps the old and new values, and no name.
- A change whose JSON is over `value_bytes` is refused, so a large row must be changed by field, or forced.
- An update that makes a row and one that damages it count as one change if they share a block, and the archive then has no good value.
- A dry run judges each change by itself, so it calls a unique key taken that an earlier line would free.
