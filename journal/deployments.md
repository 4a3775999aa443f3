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
- Bytes that decode can still be misread, so a history of shapes [was built after all](bugs/bug-008-returning-table-zeroes.md). The
  reading consults it, so it refuses only while such a row is there.

## Writes during the check

The reading ran on a snapshot, and the old code went on. A row written 0.15 s into a stricter deployment was accepted and could
never be read.

| Option | Against it |
|---|---|
| Read again at activation | Other groups have gone ahead by then, so a refusal leaves half a deployment |
| Stop the application's updates from the snapshot on | An outage as long as the reading, which was 55 s at worst above |
| **A fence:** the leader tries each update's writes with the new code too, and refuses only the unreadable ones | Such writes are refused for a moment even if the deployment then fails |

The fence is a row (`Candidates`), so a new leader keeps it. It lapses, since its deployer may die, and a move voids it, since the
rows that arrive have not passed it. An activation that finds it gone checks again.

That made the data's verdict complete, so it replaced two rules that looked only at code: a version may lack a constant or a
subtype, and a rollback a handler. Adding a constant to an enum that crosses services used to be refused, as the old version
lacked it. Two deployments, one to read it and one to use it, would have rested on the author's word that the first does not
use it. Instead such a value waits, or is `unavailable`, until its receiver has switched. The same row tells a receiver whether
to wait: with no deployment under way, a message that it cannot read comes from a timer that a rollback left, and is kept as failed.

## Fields that a version lacks

A jar that lacks a field which holds data is refused by the same reading and the same fence. [Its own entry](stored-fields.md) says why, and what
was tried before.

## Code that no longer loads

0.2.0 raised the price of a map's entry, and so a jar that 0.1.0 had accepted ran out of its initializers' budget. With no code, the
leader ran no job, not even a deployment. Now the budget judges only new jars, and deployments run without the code that cannot be
loaded. The fix cannot be compared with it, so it must have its services and find every table that has rows (`Rescue`).

0.2.0's `distinct()` also differed from the JDK's, which compares only neighbours after `sorted()`. Old log entries now get the
JDK's, and so do the constants that they use. New blocks keep 0.2.0's, because its replicas reproduce them.

## Old versions

Sixteen versions stayed loaded, whatever their size. A version now weighs what its initializers were counted to allocate, which bounds
what they kept, plus an estimate for its classes. Versions that do not run are unloaded past 5% of the heap, and before another is
loaded. One always stays, since other groups may still run it.

That alone freed nothing. A histogram of the heap showed two versions in the cache and four alive: each recent block's record held
the code that had run it, for the `log` command. `UpgradesTest.oldVersionsAreUnloaded` runs on a heap too small to hide another such holder.
