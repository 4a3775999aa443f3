# Bug 510: an upgrade judged each disk by the start of its log

Found by the checker of the promises (a model), in an upgrade from 0.3.0 under load.

## How it showed

Thirteen honest proofs from the last 18 s before the upgrade no longer verified, because `old_proofs_until` was at least 27 s too early.
`stillframe upgrade` also judged an earlier jar, and so refused a cluster whose tables had since been declared. A node that had lost its
`identity.toml`, and was given `data/adopt`, never finished its start. No data was lost.

## Cause

A replica takes no more blocks from its log once 1,024 of them, or 2 MiB, wait to be applied, and it applies them in its turns. `Replica.replay` runs before
the first turn, so it stopped there. The inspection of prepared files took that for the end of the log, and the adoption waited for ever.

## Fix

Each step of `Replication.replay` applies the blocks that it has taken. A jar that cannot be loaded ends the replay only when no further block can be taken,
since a later one may replace that jar.

## Tests

The scripts `upgrade-reads-whole-log` and `adopted-disk-replays-long-log` failed before, and passed with `CONTROL=1`, which keeps the log short.

## Cost

An upgrade now replays the whole log while it prepares, as [it was meant to](../one-restart.md). That page's pauses were measured before this fix.
