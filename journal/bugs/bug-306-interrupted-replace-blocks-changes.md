# Bug 306: an interrupted `replace` of the first node could not be run again

Found by the tester of the operator's tools (a model).

## How it showed

`replace g0-r0` was killed before it had written the certificate. It and `reader add` then called the folder's keys out of date.

## Cause

Commands take their keys from the first folder that has a `cluster.key`, and that was written first.

## Fix

It is written last, after a sync.

## Test

`IssuerTest`, seen to fail without the fix.

## Scripts

`interrupted-replace-blocks-changes` passes, and with `CONTROL=1`.

## Cost

None.
