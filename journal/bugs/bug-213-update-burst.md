# Bug 213: a burst of costly updates was let in whole

Found by the checker of the promises (a model).

## How it showed

900 clients each sent an update of 10 ms within 0.2 s. None was `overloaded`, half failed after 5 s, and the group refused all
other updates until then.

## Cause

A leader refused only what arrived after it had been behind for 300 ms. It kept whatever it had queued until the deadline.

## Fix

While it is behind, `Admission` measures the leader's pace every 300 ms. It sheds each update that at this pace would wait over
2 s for its first run, or past its deadline. A shed update goes to the front, looks for its receipt like any other, and is refused
only if there is none. So a new leader can shed what it inherits.

## Test

`AdmissionTest.theExcessOfABurstIsRefusedSoonAndNeverRuns` and `anHeirRefusesNoUpdateThatItsPredecessorRan`, which were seen to
fail without the fix. `aBurstThatIsSoonWorkedOffIsServedWhole` holds the other side.

## Scripts

`update-burst-outlasts-cause` passes: the excess was refused after 0.3 s, and it was over after 1.2 s. It also passes with
`CONTROL=1`. `update-backlog-outlasts-cause` passes.

## Cost

A burst of between 2 and 5 s of work used to be served whole. Its tail is now `overloaded`, which clients retry.
