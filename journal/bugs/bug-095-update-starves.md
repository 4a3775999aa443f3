# Bug 95: An update starved if it passed a new id to a read, or competed with handlers for a row

Found by the testers of writing and changing an application, and of consensus and disks (models).

## How it showed

Beside 300 updates a second that made ids, up to 73% of those that passed `cx.newId()` to a read missed their deadline.
Beside a backlog of messages for one row, an update with 12 calls failed as `conflict` every time.

## Cause

Each run made another id, and so asked another question. That was no conflict, so it claimed nothing. And a channel's job
kept its place at the head of the queue however young its next message was, so that no claim came before it.

## Fix

A try whose questions change with the group's count of ids begins again and claims that count (`Premises`). A channel's job
that has handled a message goes to the back of the queue.

Bug 176 has since bounded how long others wait for a claim on ids.

## Test

`PremisesTest.oneThatPassesANewIdToAReadIsNotStarvedByOthersThatMakeIds` and `handlersWaitForAnOlderUpdatesClaim`. Both were
seen to fail without the fix.

## Scripts

`new-id-starves-update` passes with no failed call, and so does its control. `handlers-starve-update` passed in both of two
runs. Its control, which has no handlers, lost one of six sales to `outcome_unknown` in a run at a load average near 100,
and passed in a second run.

## Cost

Updates that pass a new id to a read take turns with all that make ids in their group. In the script, on a busy machine, 538
of them and 1,075 others committed in 15 s, against 1,519 and 4,798 in the control.
