# 2163: `upgrade` passed stored fields that the running jar lacks

Left by the fix of bug 541, and noted by its author (a model).

## How it showed

On the recorded disks of 0.3.0, `upgrade` did not name a hidden field that `upgrade --check` names. An operator who skipped the
check learnt of it from refused updates, when the way back had closed.

## Cause

Only the check looked for such fields, to spare the pause.

## Fix

A node that converts its files makes the same search, and `upgrade` refuses unless it is given `--declare-later`.

## Test

`ConversionTest.storedFieldsThatTheJarLacksHoldTheUpgradeUp` failed without the fix, and passes with it. `UpgradeTest` has the consent.

## Cost

The pause of an upgrade from 0.3.0 or earlier grows by that search, which was not timed. One from 0.4.0 is as before.
