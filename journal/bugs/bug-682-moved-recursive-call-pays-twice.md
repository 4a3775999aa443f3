# Bug 682: a recursive call that moved paid for its argument twice

The tester of compiled reads (a model) found it by reading.

## How it showed

A read passed 640 KB to a `@Recursive` read, and then ran a loop. Its budget allowed 2,212,216 rounds if both services were in one group,
and 2,211,105 if the call was moved to its rows.

## Cause

A recursive call pays for its argument when it is made. The replica that it moves to makes it again, and only the count of calls allowed for that.

## Fix

`Moves` hands on the steps that the call has paid, and takes them off what the other replica reports.

## Test

`MovedCallsTest.aRecursiveCallThatMovesPaysForItsArgumentOnce` and the script `moved-recursive-call-pays-twice` both failed before the fix.
The script passed with `CONTROL=1`.
