# Bug 351: under plain overload, updates that never ran ended in `outcome_unknown`

Found by the tester of the fixes to load (a model). The fix of [bug 248](bug-248-cheap-updates-shed-behind-costly.md) caused it.

## How it showed

A healthy group got twice the updates that it could run, with a deadline of 900 ms. Of 4,000, 128 to 179 were `outcome_unknown`, and none of those ran.

## Cause

An update expired behind those that had their last chance, where no cut reached it. Its sender gave up before the leader's verdict came.

## Fix

After every cut, `Admission` brings forward the updates that have expired before their first turn.

## Test

`AdmissionTest.anUpdateThatExpiresInTheQueueIsNotLeftInDoubt`, seen to fail without the fix.

## Scripts

`overload-leaves-updates-in-doubt` passes, also with `CONTROL=1`.

## Cost

One more pass over the queue after each cut that leaves updates over. About 10% of that script's calls still ended in `deadline` and not at once in
`overloaded`, against 2.5% before the fix of bug 248. [Bug 386](bug-386-relayed-overload-leaves-doubt.md) ended that.
