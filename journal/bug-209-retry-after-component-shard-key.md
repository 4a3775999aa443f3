# Bug 209: a keyed retry ran twice after a change to the record that its shard key came from

Found by the tester of the second fixes (a model).

## How it showed

A deployment made a component's constructor lower-case the text that the shard key was taken from. 12 orders, each retried under its
key, left more than 12 rows.

## Cause

That a retry meets its receipt rested on `deploy` seeing every change of the key in the code (bugs 55 and 177). It did not see
components' constructors, code that only the JDK calls, or repeated operands, and a rollback was never compared.

## Fix

Nothing rests on that comparison any more. Each group lists the releases that may have taken a call which can still be retried
(`RivalReleases`): those that it has replaced within the life of a key, and those that it has agreed to. If a constructor makes a
method's shard key in any of them, the leader runs that release on each keyed call too (`Rerouting`). Where it picks another shard,
that group is asked for the receipt before the call runs. If the release is not loaded, all the service's groups are.

A group answers only if it runs the asker's release and agrees where the shards are. So it cannot run the call afterwards, and no
receipt slips by in a move. `deploy` refuses such changes too, since they also part rows from their keys
([bug 256](bug-256-enum-constant-hides-rows.md)). So this is for rollbacks, and for methods that return.

Those left rows in their old shards: `returning-method-hides-rows` found 2 or 3 of 12, after a rollback, and after a method had returned with
another constructor or another `@ShardKey`. A service's `TypeHistory` now has each method's `KeyRecipe`, and `deploy` compares every jar with it,
whichever versions lie between. A rollback may lack enum constants, which must then return as they were. A service whose tables all declare
their shard keys is exempt, since no version can put their rows elsewhere.

## Test

`ReroutedRetriesTest`: a component's constructor, a `toString` that the JDK calls and a constant, each forward and back; leaders that
have restarted; and groups on different versions. Those five cases were seen to fail without the search. A sixth shows that a call
which keeps its shard needs no other group, and a seventh retries after a move and a split. All four cases of
`ReturningShardKeysTest` were seen to fail without the comparison.

## Scripts

`retry-after-component-shard-key` passed with the deployment taken and 12 rows, and now passes by the refusal. Its control passes, and so do
`retry-after-lambda-shard-key`, `retry-after-new-shard-key` and `retry-after-rollback`. `returning-method-hides-rows` passes by the
refusals, also with `CONTROL=1`.

## Cost

For the life of a key after a deployment, such a method's keyed calls are parsed once more for each replaced release. One whose shard
has changed needs the other group, and is `unavailable` while the groups run different versions. On a leader that no longer has a
listed release loaded, as after a restart, each needs all the service's groups. A release that was given up halfway stays listed
until the next deployment. Methods whose key is kept as it is typed pay nothing. It begins at `stillframe upgrade`.

A rollback is refused past a change to such a constructor that 0.2.0 took, even a harmless one. A removed method's name stays bound to its
shard key. The history has one more entry for each keyed method, in its old format.

## A method that 0.2.0 removed

The tester of the unscripted remainders (a model) brought one back with another shard key. The jar was taken, and found 4 of 12 rows.

If a jar brings a keyed method with no record to a sharded service with an undeclared table, the leader now first records the shard keys of the past jars that
its group still keeps (`KeyRecovery`). Each activation lists the version that it replaces as being on record, so only jars that an earlier release replaced
are loaded, each once ([bug 348](bug-348-rollback-loads-too-many-jars.md)). That list is one more row for each application.

`KeyRecoveryTest.itReturnsOnlyWithTheKeyThatItHadLast` was seen to fail with the recording edited out. `old-method-returns-with-other-key` passes by the refusal,
also with `RAN=1` and `CONTROL=1`.

A method whose last jar is no longer among the kept three still counts as a new one. Nothing tells it from one, so a refusal would
meet every new keyed method of an upgraded cluster, and ask for up to 32 old jars.
