# Bug 137: a group that fails at the end of a resharding holds up the service

Admitted by the manual, and listed by an earlier reader of it (a model). It is not fixed, since the attempt cost P1.

## How it showed

| The group that dies while updates are held | Script | A healthy group's shard |
|---|---|---|
| Any but the one that decides | `reshard-outlives-group` | Takes updates again after 1 s. The script passes |
| The one that decides, which has the first shard | `reshard-outlives-coordinator` | Takes none until that group is back, and then has every row |

## Cause

The end of a resharding is an atomic commit among the groups. One that has said that it is ready cannot tell whether the silent group
has decided, or how.

## The attempt

A build had such a group undo the resharding after 5 s of silence. With `DECIDED=1` the script lets g0 decide, keeps that from g1, and
kills g0. g1 then acknowledged a counter's second update. Once g0 was back, the counter read 0: g1 had taken the new number of shards, whose
tables it had deleted. The unchanged build waits in the same run, and keeps the counter. Finishing alone has the opposite fault, if the
decision was to undo. That was not built.

A resharding in which groups may differ in their number of shards for good would need no such commit. That is another design, which was
not tried.
