# 2102: A killed rotation of the authority could not be run again

Found by the tester of the operator's tools (a model).

## How it showed

`rotate authority --finish` was killed between two writes to the first node's folder. The only copy of the cluster's folder was then called
out of date, by that command and by `replace`.

## Cause

The number that says how far rotations have come counted the trusted authorities. It fell when the old one was removed, and rose only with
the next write.

## Fix

It counts one for an unfinished rotation, whether that shows in the authorities or in the oldest edition. No write lowers it.

## Test

`UnfinishedRotationsTest.noWriteOfANewAuthorityLowersTheStep` failed without the fix, and passes with it. The script is
`killed-rotation-outdates-own-folder`.

## Cost

If a new authority is begun while `rotate certificates` is unfinished, the number stays as it is until the next step.
