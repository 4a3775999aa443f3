# Bug 223: a `deploy` that was run again kept a dead, empty group in the cluster

Found by the tester of the earlier fixes (a model). The fix of bug 181 caused it.

## How it showed

A deployment hung on a lost group, was interrupted, and was run again. Both tries failed in their first round. `group remove` was then
always refused, since an interrupted deployment might have put a shard there.

## Cause

The reservation said which notes its latest try had made. The second try overwrote that with none, so nobody took the first's back.

## Fix

Each try has notes of its own, under the number of its request. The first round answers with that number, and `Abandon` names it. So a try
that fails takes back its own notes, and never those of one that may have reached its second round.

## Test

`InterruptedCommandsTest.twoTriesThatOverlapAndBothFailKeepNoGroupFromBeingWrittenOff`, seen to fail before the fix.
`aTryThatFailsDoesNotSpeakForOneThatMayHaveReachedItsSecondRound` holds the other side.

## Scripts

`repeated-deploy-pins-dead-group` passes, also with `CONTROL=1`. `failed-deploy-lifts-write-off-guard` and
`moved-half-deployed-shard-lost` still pass.

## Cost

Those rows, the reservation's row and `Abandon` change their form. All are new in 0.3.0.
