# Bug 1: A read that lacked a row ran on with zeros, and kept the call that it made

Found by the testers of reads and readers, and of writing and changing an application (models).

## How it showed

A read that summed rows through its own `Iterator`, or sorted by a comparator that reads, and then called another read,
answered 0 for 1800 whenever a row had to be fetched. Updates committed that answer.

## Cause

A halted run's code returns zeros until a test stops it, and there is no test after a call such as `Iterator.hasNext`.
`ReadRun.start` did not look at the meter, so it made a call with the half-computed argument, and the next run was handed
that call by its position. In an update, such a call could get the update refused.

## Fix

Each way into `ReadRun` and `UpdateRun` that has an effect calls `Run.proceed`, which unwinds a halted run. It does so after
the arguments have been converted, since that can run service code too. Nothing depends on the list in `Halting` any more.

## Test

`HaltedRunsTest`. All six cases were seen to fail without the fix.

## Scripts

`halted-call-wrong-answer` and `iterator-wrong-call` pass, and so do their controls.

## Cost

One look at the thread's meter for each call of `cx`. It was not measured.
