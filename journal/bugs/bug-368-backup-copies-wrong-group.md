# Bug 368: a backup saved one group's state under another's name

Found by the tester of the operator's tools (a model).

## How it showed

Two replacements gave a replica of g1 the address that one of g0 had had. A backup with an older `cluster.toml` saved g1 twice, and reported success.
After the restore, g0's rows were absent.

## Cause

No command checked which node answered at an address.

## Fix

A node counts as down if another's status comes from its address, and the warning names that one.

## Test

`AdminClientTest.aNodeIsDownIfAnotherAnswersAtItsAddress`, seen to fail without the fix.

## Scripts

`backup-copies-wrong-group`.

## Cost

None.
