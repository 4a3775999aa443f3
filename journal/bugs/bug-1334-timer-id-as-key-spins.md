# 1334: An atomic update that keyed a row by a timer's id ran until its deadline

Found by a tester of 0.4.0 (a model).

## How it showed

Beside 500 updates a second that only drew ids, 9 of 10 such updates failed.

## Cause

A timer's id is drawn anew in each run, so each run asked for another row.

## Fix

An atomic update that sets timers, and has asked for other rows after ids were drawn, claims the ids, as an update that passes an
id to a read does.

## Test

`UncertainRunTest.aTimersIdMayBeTheKeyOfABorrowedRowWhileOthersDrawIds` was seen to fail without the fix, and to pass with it.

## Cost

Younger updates that draw ids wait for that loan, each for at most half of `hold_ms`. If a loan takes longer than that, the update
can still lose every try.
