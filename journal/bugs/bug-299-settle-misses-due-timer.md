# Bug 299: the test kit's `settle()` returned before a due timer had run

Found by the tester of the clients (a model).

## How it showed

A test advanced to a timer's time and settled. The timer had not run for 3 seeds of 100, and for 82 if the leader had just been cut off.

## Cause

`settle()` looked only at the queues, and a timer is in none until a block has fired it.

## Fix

It also waits until no leader's certified state has a timer that was due when it was called.

## Test

`TestClusterTest.settlingWaitsForATimerThatIsDueAndForNoOther`, seen to fail without the fix.

## Scripts

`settle-misses-due-timer` passes, and with `CONTROL=1`.

## Cost

None.
