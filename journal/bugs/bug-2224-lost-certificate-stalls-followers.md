# 2224: A certificate of a lost history kept followers from getting ready

## How it showed

After a forced election, both followers had the leader's whole log, and stayed at old heights, not ready, for the 30 s that a scenario waited.

## Cause

The old leader's last pulse had named a certified height beyond their logs. A follower keeps such marks in order of height, so it ignored
every mark of the new history until that had grown as long as the lost one.

## Fix

A new term's first pulse drops the waiting marks beyond its own, and a pulse of an earlier term adds none.

## Test

`SalvagedMailTest.aLostMoveKeepsTheTimersThatMayHaveFired` with 1,200 timers failed before the fix. It meets such a pulse by chance.

## Cost

None.
