# Bug 48: a deployment raced with another, a move or a `drop`

Found by the testers of writing an application, of suspected losses, and of stress and limits (models).

## How it showed

Two deployments both succeeded, and the groups kept different versions. A move between a deployment's rounds left it half done. A
`drop` beside a deployment deleted a table in some groups. `status` showed nothing.

## Cause

Each group ordered these commands by itself, and nothing held what the first round had checked.

## Fix

A group that passes the first round is reserved for that deployment (`Reservation`). Other deployments and drops wait, and moves,
reshardings and removals of groups do not begin. `drop` has a first round that reserves every group, and refuses if their versions
differ. The command's node renews the reservation, which otherwise lapses after 4 s. A group activates only the release that last
reserved it, so a lapse cannot put two in different orders. Of two commands that each hold some groups, one gives up after 5 s.
`status` names groups that run different versions.

## Test

`RacingCommandsTest`. All of its tests were seen to fail on the code before. `StatusReportTest.groupsOnDifferentVersionsAreNamed`
covers `status`.

## Scripts

`two-deployments`, `move-halves-deployment` and `drop-races-deploy` failed before, and pass, also with `CONTROL=1`.

## Cost

One row, and three commands between nodes. Deployments take turns, also those of different applications. It begins at `stillframe
upgrade`.

## A drop's late second round

Suspected after that fix, and shown by `late-drop-reports-success`: a drop's node stalled, a deployment brought the table back, and the
drop then reported success with one group's rows left. The second round now needs its reservation, and the drop is otherwise
`outcome_unknown`. `InterruptedCommandsTest.aDropThatADeploymentHasOvertakenNeitherPassesForDoneNorDeletesLaterRows` was seen to fail
before. The script passes, also with `CONTROL=1`, and so does `drop-races-deploy`.

## A refused `group remove`

`refused-group-remove-marks-others` showed that the removal of a group that was down, refused for another silent group, left a third marked
as being removed, so that it took no shard. The command now asks about every silent group before it marks any. `RefusedRemovalTest` was
seen to fail before. The script passes, also with `CONTROL=1`. A command that is interrupted leaves its marks until it is run again.
