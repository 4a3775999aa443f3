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

A handler that passed the time to its calls gained nothing. Now, once a try's guesses were wrong, the next tries keep its time. That lies
between the message's arrival and its commit, as the manual says. It is given up if another update of the shard is told a later one, or
if a try gets nowhere, as in an outage.

That left a handler whose shard's other updates keep asking for the time (`overtaken-handler-never-ends`). For it to run, its shard's time would
have to go back, or other updates would have to wait for it. So it fails instead: rounds that were answered and then thrown away, because their
arguments had changed, are added up over its tries, and past the same 1,000 it is `over_budget`. A slow or silent group adds none, so a handler
whose arguments stay the same still never fails for being slow (bug 175). A `cx.sentAt()` was considered, and left out, since the
sender can put its time in the message.

## Test

`DistantHandlersTest`, whose three cases were seen to fail before the fix. The test of bug 175 asserted that its handler was still
waiting when the slow blocks ended. It now asserts that the handler has run by then. Seven cases of `TimedHandlersTest` were
seen to fail before the time was kept, and the other three if it is kept past an update that commits between two tries.

## Scripts

`distant-handler-never-ends` and `busy-group-fails-handler` pass, also with `CONTROL=1`. `handler-never-ends` still passes.
`timed-handler-never-ends` and `overtaken-handler-never-ends` pass too.

## Cost

A burst of reads, at most once for each try that used all its time. The leader holds the calls' arguments between tries. Such a handler's
`cx.now()` may be several tries older than what its calls read.
