# Bug 310: `upgrade` voided honest tokens in a group that had had a forced election

Found by the tester of the operator's tools (a model).

## How it showed

A group had a forced election under cluster version 2, and was healthy again. A token that another group gave during a later `upgrade` was
`bad_token` for its reads.

## Cause

Such an election is noticed only from cluster version 3. The time from the group's last block until then was recorded as lost.

## Fix

If the group has made a block since the election, other than those that open a term, the lost time is empty. It still goes apart once, since its
counts of messages may be wrong. Judging by the last block's term alone was tried, and took every token of a real loss.

## Test

`UpgradeAfterSetbackTest`, seen to fail without the fix.

## Scripts

`upgrade-after-forced-election-voids-tokens` failed before, and passes, also with `CONTROL=1`.

## Cost

None. The changelog names the pause.
