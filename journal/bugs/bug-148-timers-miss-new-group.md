# Bug 148: `timers` left out a group that its cluster.toml lacked

Found by the tester of the operator's tools (a model).

## How it showed

`timers cancel --all` reported success for 5 of 10 timers, and the others ran.

## Cause

That of [bug 22](bug-022-backup-old-file.md).

## Fix

`timers` and `messages` refuse a file whose epoch is behind that of the node which they ask.

## Test

`OtherCopiesTest.noCommandLeavesOutAGroupThatItsFileLacks`, seen to fail without the fix.

## Scripts

`timers-miss-new-group` passes by the refusal, and with `CONTROL=1` lists and cancels all 10.

## Cost

One more request for each command.
