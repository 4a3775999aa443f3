# Bug 212: a handler with many slow calls neither ran nor failed

Found by the tester of the second fixes (a model).

## How it showed

With the groups 30 ms apart, a handler with 3,000 calls in a row held up its queue for good. So would one with 900.

## Cause

Each try began from nothing, and ran out of time before it finished or reached the 1,000 rounds that fail it. A verdict by time would
bring back [bug 175](bug-175-busy-group-fails-handler.md).

## Fix

A try after one that ran out of time starts all of that one's calls at once, at its own frame (`Rounds`). So each try gets further, and
the handler ends or reaches the count. These guesses have a budget of their own, and their refusals are ignored. One is charged and
counted only when the handler makes that very call.

A handler whose calls take other arguments in each try, such as the time, gains nothing. If it never fits, its queue still waits, and
`status` says so.

## Test

`DistantHandlersTest`, whose three cases were seen to fail before the fix. The test of bug 175 asserted that its handler was still
waiting when the slow blocks ended. It now asserts that the handler has run by then.

## Scripts

`distant-handler-never-ends` and `busy-group-fails-handler` pass, also with `CONTROL=1`. `handler-never-ends` still passes.

## Cost

A burst of reads, at most once for each try that used all its time. The leader holds the calls' arguments between tries.
