# Bug 97: Scans after many deletes, and a long scan that had moved, were `over_budget`

Found by the testers of writing and changing an application, and of suspected losses (models).

## How it showed

An update that took 1,500 small rows off a queue, one scan each, was refused for allocating 64 MiB. A read that called
another group four times and then scanned 18 MB of its own rows was refused on one node, and answered on another.

## Cause

Each scan fetched and paid for one more row for every earlier delete, in any table. And a call that had moved to its callees
could not move again, so its own rows were a fetch, which has a limit of 16 MiB.

## Fix

`Transaction` fetches more rows only while its deletes hide those that it has. `Gaps` remembers the stretches that scans
have passed, so that one which begins at the same end again does not pass them twice. A call that has moved goes on to its
own group for a long scan. A replica there that lacks the frame says `unavailable`.

## Test

`LongScansTest`. Its three ways of draining a queue, and the moved call, were seen to fail without the fix.
`itsScansSeeExactlyItsOwnWrites` compares random scans and writes with a map.

## Scripts

`scan-after-deletes` and `moved-scan-refused` pass, and so do their controls.

## Cost

Such a call moves twice. A scan that finds nothing still pays for each deleted key in its range.
