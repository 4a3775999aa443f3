# Bug 11: a row written during a stricter deployment could never be read

Found by an earlier tester (a model).

## How it showed

A row was acknowledged 0.15 s into the deployment of a stricter constructor. The new version could not read it.

## Cause

The check read a snapshot, while the old code went on writing.

## Fix

A fence goes up before the snapshot is taken (`DataCheck`, `Fences`). Behind it the leader tries each update's rows and messages
with the new version too, and refuses the unreadable ones as `unavailable`. It is a row, so a new leader keeps it. If it has
lapsed or a shard has moved by the activation, the check is made again.

A message could slip between two groups' checks. It failed in a group that had been checked, and left its sender's queue before that
was. Behind a fence, a message that the new version cannot read now waits instead of failing, so its sender's check finds it.

## Test

`EvolvingTypesTest.notEvenANewLeaderAcceptsWhatAStricterDeploymentCouldNotRead`, and
`StaleVerdictTest.aGroupThatWaitsForAnotherStoresNothingThatTheNewVersionCannotRead`. All were seen to
fail with the fence's refusal edited out. `FencedFailuresTest` was seen to fail before failures were fenced.

## Scripts

`rollout-row` passes: no row escaped. `failed-message-escapes-check` showed the message's way on real processes, and now passes, also
with `CONTROL=1`.

## Cost

Such updates are refused during a deployment even if that then fails, and for 65 s if it is cut short.

## Nodes of 0.2.0

A node of 0.2.0 knew no fence, so a row could still get in if one took the deployment or led a group. Its code could not be changed. No
such node can be in a cluster any more: [a new cluster version is taken by one restart](../old-state.md), and nodes of different versions refuse
each other's links. `OldLeaders`, which refused some of those deployments, is deleted with its two scripts.
