# Indexes for tenants, and deployments that read no rows

**The problem.** In an issue tracker, one group's outage broke every tenant's lists, a list failed at 20,000 rows since each row was a call, and a one-line rollback took 44 s beside 1.5 million issues.

## Local indexes

**The rule:** each key of a local index begins with its row's shard key. `entryOf` checks it, so every write, fill and deployment does. All entries with one such beginning then lie in one shard in every layout,
so no resharding can part equal keys or bring them together. Only the choices in bold were built.

| Question | Choice | Why, or why not |
|---|---|---|
| What is local? | Whatever rows the shard has | Answers and unique keys would change with each merge. It is kept for `perShard` tables, which cannot be resharded |
| | The platform puts the shard key in front | It is right by construction, but scans need a new form, and an existing index a new fill |
| | **The function does, and is checked** | The entries are those of an ordinary index, so only the declaration changes |
| A scan beyond one tenant | Refuse it | An admin's list would need a second index |
| | **Ask all shards** | `local()` then never changes an answer |
| The key for cursors | **In every shard** | It lay in the first shard, so any list with a second page needed that group |
| How are a page's rows read? | **As the method's own gets, sought 256 at a time** | Plain gets would wait once for each row that is on disk or on another node |

A unique index cannot gain or lose `local()` under its name. While the groups switch, one would claim keys without a look at those that another has given out.

## Fingerprints

**The rule:** a table is read again unless the code and the constants that its indexes and constructors can reach are the same. A changed fingerprint costs only that reading, so every doubt counts as a change.

| Question | Choice | Why, or why not |
|---|---|---|
| What is hashed? | The classes that the function mentions | An index is declared in its service's class, which nearly every edit changes |
| | **Methods, by rapid type analysis** | A new method of the row's record does not count either |
| Constants | Their initializer's code | One initializer makes all of a service's tables and indexes |
| | **Their values** | They cannot change once the jar is loaded. A comparator or a formatter cannot be opened, and is a doubt |
| Which lambda is the function? | A data flow analysis of the initializer | It cannot tell which branch ran |
| | **Initializers report the lambdas that they make** | It is exact, and costs no call anything |

Fingerprints are not stored: a leader has both jars loaded. `RereadTest` has 29 edits that must cause a reading, and 6 that must not.

## Measured

`bench/tenant-index` ran one node and its client on two shared cores, at a load average of 35 to 210 on 32. A deployment's time is that of the whole command, which took 2.1 s on the empty cluster.

| Beside 10 million indexed rows | Seconds |
|---|--:|
| A line out of the index's reach | 3.7, 3.0, 3.3 |
| Its rollback | 2.8, 2.9, 3.8 |
| A line of the function, which reads all rows, as every deployment did | 164 |

Beside 100,000 rows the same six steps took 2.9 to 4.8 s. There, local and ordinary indexes ran side by side, on one group of 12 shards. These are three rounds of 4 s, in µs of CPU for each call, and the JVMs were still warming up:

| Call | Local | Ordinary |
|---|--:|--:|
| A page of 50 rows | 331, 123, 81 | 745, 367, 137 |
| A list of about 1,900 rows | 1,842, 1,843, 1,751 | 1,650, 925, 623 |
| A new unique key | 250, 147, 121 | 279, 268, 204 |

The long list is dearer with a local index. The likely cause is that the rows never changed, so an ordinary scan's calls were reused, and a local scan makes none. It was not profiled.

The market run has a local index and a local unique one. Its seeds caught each of two planted bugs in 3 of 5, and `LocalIndexTest` catches six more.
The script `tracker-charges-each-invoice-once` killed three leaders and moved two shards, while 15% of requests got no reply: 1,000 invoices gave 1,210 requests and 1,000 charges.

## What stays

- Adding a field to a row still reads its table, and so does adding a unique index.
- A scan of another shard's tenant needs only that group, but still makes a call for each row.
- A `switch` on an enum shares one table with the other such switches of its top-level class, so an edit of those can cause a reading.
