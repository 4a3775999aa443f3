# Bug 386: in a group of three, overload still left updates that never ran in doubt

Found by the tester of the clients (a model). The fix of [bug 351](bug-351-overload-leaves-updates-in-doubt.md) had been tried with one replica only.

## How it showed

A healthy group got twice the updates that it could run, with a deadline of 900 ms. Of 4,000, 248 were `outcome_unknown`, of which 177 never ran, and 236 were `deadline`.

## Cause

A leader kept an update in its queue until 100 ms before its sender gave up. The verdict then passed through a block, behind others that a follower had yet to reproduce.

## Fix

A leader that is behind wants an update's first turn 200 ms sooner, or by three quarters of its time if that is later. `Admission` judges the queue by that time,
and refuses as `overloaded` what has not begun by then.

## Test

`AdmissionTest.theExcessOfAFloodWithShortDeadlinesIsOverloaded`. Without the fix, its two cases had 34 and 84 updates in doubt.

## Scripts

`relayed-overload-leaves-doubt` passes through a follower and through the leader, and with `CONTROL=1`. No update ended in `deadline`, here or in
`overload-leaves-updates-in-doubt`. The scripts of bugs 213, 248, 259 and 352 pass.

## Cost

While a leader is behind, an update that would have begun in those last 200 ms is refused. The default deadline is too long for that to matter.

## The second fix

The 200 ms were fixed, and a follower's backlog is not. Now [a refusal needs no block](../admitting-updates.md), at most three full blocks await their reproduction,
and the margin is twice the age of the last certified block if that is more. The test has two more cases, with followers that take 20 and 60 ms for each job, and both failed before.
`costly-overload-leaves-doubt` passes, with no update in doubt.
