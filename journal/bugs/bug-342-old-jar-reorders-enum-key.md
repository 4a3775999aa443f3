# Bug 342: an old jar read another constant's row in a table that 0.1.0 had removed

Suspected by a reader of the code (a model), and shown by its fixer (a model).

## How it showed

Under 0.1.0, one jar keyed a table by `FREE, GOLD, PLAIN`, and a later one by `FREE, PLAIN, GOLD`. The later wrote rows, and was rolled back.
After the upgrades the earlier jar was taken, and gave the row of `PLAIN` for `GOLD`.

## Cause

0.1.0 noted no constants, and `LeftKeys` trusted any jar that had run, as in [bug 171](bug-171-old-timer-retyped.md).

## Fix

Before a rollback, `TypeRecovery` makes the missing note from the last jar that had the table. If the group no longer has a later jar,
the refusal names the one to show.

## Test

`LeftKeysTest.aJarThatHasRunIsHeldToTheLastThatHadTheTable`, seen to fail without the fix.

## Scripts

`old-jar-reorders-enum-key` passes, also with `CONTROL=1` and with `GONE=1`.

## Cost

While a removed table has rows, a rollback may first load the jars that ran after it, once each. Where 0.1.0 removed a table with an enum in its
key, even the right jar takes one more deployment for each later jar that is gone. If one of those is lost, the table cannot return with its rows.
