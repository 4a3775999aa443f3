# Bug 114: a resumed `group remove` could remove a group that had since taken a shard

Found by the tester of suspected losses (a model), by reading.

## How it showed

By reading: the command checked a group that was down, was interrupted before it told the nodes, and checked nothing when it was
run again. Nothing kept shards out of the group if it came back in between.

## Cause

The caller checked the condition once, and nobody held it.

## Fix

Every other group writes the group off until the epoch ends (bug 42). No move to it begins, and no deployment puts a service
there. So the check still holds when the command resumes.

## Test

`ComingAndGoingGroupsTest.aGroupThatIsWrittenOffGetsNothingThoughItReturns` was seen to fail with the row not stored.

## Scripts

There is none.

## Cost

As for bug 42.
