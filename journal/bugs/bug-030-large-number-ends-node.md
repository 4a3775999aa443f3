# Bug 30: One request with a large number ended a node

Found by the testers of reads and readers, and of stress and limits (models).

## How it showed

An update with `Stillframe-Deadline-Ms: 2147483647` ended its group's leader. `POST /v1/admin/equip?group=999` ended the
node that took it.

## Cause

The deadline was written as it came, and the leader's own parser took only lower numbers. The group's number was used as an
index with no check that the group exists.

## Fix

`Request.write` sends no deadline that cannot be read back. Any so large is cut to `max_deadline_ms` anyway.
`Submissions.submit` refuses an operator's command for a group that the cluster lacks, and the admin paths take only numbers
that a group or a count of shards can have.

## Test

`ExtremeNumbersTest`, on real nodes. It was seen to fail with each of the two changes undone.

## Scripts

`deadline-header-ends-leader` and `equip-ends-node` pass, and so do their controls.

## Cost

None.
