# Bug 274: a rollback from before `stillframe upgrade` left its hidden fields unguarded

Found by the tester of the operator's tools (a model).

## How it showed

Under 0.2.0 a version added `credit` to a list's items, and was rolled back. After the upgrade an update changed one item, and its credit of
500 became 0.

## Cause

Only a deployment under cluster version 3 noted which fields it hid. With no note, they counted as given up by a new jar.

## Fix

If the running jar had run before when the cluster was upgraded, every field that it does not know is guarded, until a new jar is deployed.
Stillframe 0.1.0 kept no list of past jars, so its rollbacks cannot be told from new versions.

## Test

`RollbackBeforeUpgradeTest`, whose first test was seen to fail without the fix.

## Scripts

`rollback-before-upgrade-drops-field` passes by the refusal, as does its control.

## Cost

Such a jar is also kept from losing fields that were removed on purpose, long ago. Each update looks up one or two more rows.
