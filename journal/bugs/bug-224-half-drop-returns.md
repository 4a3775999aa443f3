# Bug 224: after an interrupted `drop`, a service returned with a part of its rows

Found by the tester of the operator's tools (a model).

## How it showed

One group went down between the rounds of `drop`. `deploy` then took the service back, with 13 of its 30 rows.

## Cause

A group marked a table as dropped only while it deleted it. One that had finished, and one that had never begun, both let it return.

## Fix

A round of its own marks it in every group, before any deletes. A drop deletes only the tables that it names, so it cannot finish another's
partly marked ones. Before `stillframe upgrade` there is no such round, so this release's nodes refuse `drop` then.

## Test

`HalfDroppedTest`, which kills a group at eight moments, and `DroppedServiceTest.nothingIsDroppedBeforeTheClusterIsUpgraded`. Both were seen
to fail without the fix.

## Scripts

`half-drop-returns` passes, also with `CONTROL=1`.

## Cost

One more round, and one new command between nodes. `drop` waits for `stillframe upgrade`. A node of 0.2.0 still drops in one round.
