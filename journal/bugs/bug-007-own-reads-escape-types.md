# Bug 7: a read that its own class names escaped the check of types

Found by the tester of writing and changing an application (a model).

## How it showed

A read's result went from `int cents` to `long`. While the groups switched, orders committed at price 0. The read was called
through a helper in its own class, or by an update of its own service.

## Cause

`ProgramLoader.resolve` took a read of an unsharded service for unlinked if the reference stood in that service's class. But any
service may run that class's code, and an update's reads may run at a frame before the activation.

## Fix

The exemption is deleted. Every method that is named anywhere is compared in both directions, and cannot be removed while the
running version names it.

## Test

`UpgradeTest.anUnsafeChangeIsExplained`, the two rows on `tax.base`. Both were seen to fail without the fix. They replace a row
that called the renaming of such a read safe.

## Scripts

`helper-hides-call` and `own-read-across-versions` failed before the fix. After it both pass, also with `CONTROL=1`.

## Cost

Renaming a read that only its own service calls takes two deployments, as for any other read. A rollback is spared
where that is safe ([bug 173](bug-173-upgrade-ends-rollback.md)).
