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

It now stands under cluster version 2 as well. A node of 0.2.0 ignores it: see below.

A message could slip between two groups' checks. It failed in a group that had been checked, and left its sender's queue before that
was. Behind a fence, a message that the new version cannot read now waits instead of failing, so its sender's check finds it.

## Test

`EvolvingTypesTest.notEvenANewLeaderAcceptsWhatAStricterDeploymentCouldNotRead`, and
`StaleVerdictTest.aGroupThatWaitsForAnotherStoresNothingThatTheNewVersionCannotRead` under both cluster versions. All were seen to
fail with the fence's refusal edited out. `FencedFailuresTest` was seen to fail before failures were fenced.

## Scripts

`rollout-row` passes: no row escaped. `failed-message-escapes-check` showed the message's way on real processes, and now passes, also
with `CONTROL=1`.

## Cost

Such updates are refused during a deployment even if that then fails, and for 65 s if it is cut short.

## A leader of 0.2.0

The tester of the unscripted remainders (a model) had a row acknowledged by such a leader during a stricter deployment, and then could not read it.

Under cluster version 2 this release's leaders now give a full answer in the first round, where 0.2.0's is empty. If any is empty, and the jar may refuse
something that the running one can write, the deployer refuses it and activates nothing (`OldLeaders`). New tables, methods and services need no fence there.
Both cases of `OldLeadersTest` were seen to fail with the rule edited out. `old-leader-ignores-fence` passes by the refusal, and with `CONTROL=1` the jar is taken.

Until the rolling restart is over, that also refuses a jar whose stored types have constructors that it has not changed. A row can still get in if a node of 0.2.0
takes the deployment, since its code cannot be changed, or if one comes to lead between the two rounds. Neither has a script.
