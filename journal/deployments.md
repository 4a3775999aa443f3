# Judging a deployment, and unloading old ones

## The problem

A deployment was compared only with the version that it replaced. Two accepted upgrades could still leave rows unreadable: one
removes an enum field, whose bytes stay in old rows, and the next brings it back with other constants. So could a new field that
the constructor requires. The same goes for messages, which now live long as timers and as failed messages.

## The options

| Option | Finds | Misses |
|---|---|---|
| Keep every shape that a table has had | Fields that return | Constructors. Anything stored before the history began, which is all existing data. It also refuses for good, though the old rows are long gone |
| Compare with the jars that are still kept | The same, for three versions | The rest |
| Try constructors on made-up values | A required field, even in an empty table or a message yet to be sent | Checks that no made-up value passes |
| Read the stored rows and messages with the new code | All that is there, whoever wrote it, and a stricter constructor too | What the running version writes afterwards, and keys that read well but wrongly |

We began with a history of shapes, since reading everything seemed too slow, and dropped it before building it: it could do nothing
for data that exists. The last two options cover each other's gaps, so both are used.

Reading is cheaper than we feared. A deployment that read 3 million small rows took 1.5 s in all (one run, one node). It is
also seldom needed: the running version reads every row, so the next can fail only by running a constructor or by reading a field
that this one skips (`Evolution.mayRefuse`). It runs on a snapshot on the bulk worker, a slice at a time. With a constructor of
10,000 rounds the same rows took about 55 s: the first deployment said so, and the second got the verdict.

- A row that the running version cannot read either is no obstacle, or a bad deployment could never be mended.
- A key holds an enum's place, not its name. So a table that a rollback removes leaves its constants behind (`LeftKeys`). Tables that
  `5b61dd7` left have no such note, so they return only in a jar that has run before.

## Old versions

Sixteen versions stayed loaded, whatever their size. A version now weighs what its initializers were counted to allocate, which bounds
what they kept, plus an estimate for its classes. Versions that do not run are unloaded past 5% of the heap, and before another is
loaded. One always stays, since other groups may still run it.

That alone freed nothing. A histogram of the heap showed two versions in the cache and four alive: each recent block's record held
the code that had run it, for the `log` command. `UpgradesTest.oldVersionsAreUnloaded` runs on a heap too small to hide another such holder.
