# Bug 340: `messages drop --all` dropped a message that failed after it had ended

Suspected by a reader of the code (a model), and shown by its fixer (a model).

## How it showed

The leader changed while links were slow. The command printed `dropped 1 message` and exited with 0. A message that failed after that was gone
seconds later. `timers cancel --all` did the same to a later timer.

## Cause

A node resends an open command to each new leader, and took the old leader's reply while that copy was on its way. Commands about messages
and timers have no receipt, so the copy ran again.

## Fix

For these commands, `Submissions` waits for the reply of the term to which it last sent. An earlier term's copy cannot commit after that.
What fails or is set while the command runs may still be taken, which is what `--all` says.

## Test

Both cases of `ResentTriageTest`, seen to fail without the fix.

## Scripts

`resent-drop-outlives-command` passes, also with `CONTROL=1`. Without the fix, only the command that it tries first shows the bug.

## Cost

Such a command waits for the new leader.

## A lost reply

The tester of the unscripted remainders (a model) froze the leader between its commit and its reply. `timers cancel ID` cancelled the timer, and
then said `no timer 3 waits`, since the count was that of the second copy alone.

`Submissions` now gives a count only if it is whole: no earlier copy can have run, or the only one has replied and the last took nothing.
Otherwise the command ends as `outcome_unknown`, also where the earlier copy never ran. Lists are given as before.

`ResentTriageTest.aCountThatMayLackAnEarlierCopysIsNotGiven` was seen to fail without this. `resent-cancel-denies-itself` passes, also with `CONTROL=1`.
