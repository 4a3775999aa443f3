# Bug 184: a refused repeat of a deployment deleted the jar that another group runs

Found by the tester of the fixes to changes of shape (a model).

## How it showed

Only g1 had activated a version. g0 refused the repeat, and deleted its jar. After a restore, g0's updates that called a read in g1
failed with `deadline`.

## Cause

`DeployJob.withdraw` deleted the jar if the reservation had brought it, also when that was the earlier try's, or in the second round.

## Fix

A jar is deleted only for the try that brought it, in its first round: by the job that refuses it, or by `Abandon`, which goes only
to the groups that accepted that try (bug 181).

## Test

`HalfDeployedJarTest.itStaysWhenTheRepeatIsRefused` was seen to fail before. Its other test holds that a refused first try leaves no jar.

## Scripts

`refused-repeat-deletes-jar` passes.

## Cost

A group whose answer was lost keeps a refused jar, among its two spare ones.
