# Bug 209: a keyed retry ran twice, or a call missed its row, after a method's shard key had changed

Found by the tester of the second fixes (a model).

## How it showed

A deployment made a component's constructor lower-case the text that the shard key was taken from. 12 orders, each retried under its
key, left more than 12 rows. A method that 0.2.0 had removed returned with another `@ShardKey`, and found 4 of 12 rows.

## Cause

A call's shard depended on code, which a deployment can change, and nothing checked that a call looked for a row in that row's shard.

## What failed

Release 0.3.0 compared digests of constructors' bytecode (bugs 55, 177, 243, 256, 292 and others), and loaded past jars to learn the shard keys of removed methods. A method
whose last jar was gone still counted as new, and the search caused [bug 407](bug-407-dropped-service-bound-by-old-jar.md).

## Fix

A constructor must keep a client's shard key as it is given, so a call's shard follows from its JSON and its method's `@ShardKey`. No method
on record can return with another. One that is not on record finds its row or fails, since a call that its key has routed may not look for another shard's row.
[The decision](../declared-tables.md) has the rules.

A call that ran under an earlier release may still have its receipt where a constructor sent it. So each group lists the releases that may have taken a call which can still be retried
(`RivalReleases`). If a constructor assigns to a method's shard key in any of them, the leader runs that release on each keyed call too
(`Rerouting`). Where it picks another shard, that group is asked for the receipt before the call runs. If the release is not loaded, all the service's groups are.
A group answers only if it runs the asker's release and agrees where the shards are, so it cannot run the call afterwards.

## Tests

`KeptKeysTest`, `ReroutedRetriesTest`, `ReturningShardKeysTest` and `WrongShardTest`, with planted bugs in `ShardBugs`. The scripts are
`constructor-alters-shard-key`, `computed-shard-key-outlives-upgrade` and `long-gone-method-returns-with-other-key`.

## Cost

For the life of an idempotency key after a deployment, the keyed calls of a method whose constructor assigns to its shard key are parsed once more for each
replaced release. On a leader that no longer has that release loaded, each needs all the service's groups. Other methods pay nothing.
