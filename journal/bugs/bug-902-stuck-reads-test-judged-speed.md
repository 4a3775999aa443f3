# Bug 902: a test of stuck reads depended on the machine's speed

## How it showed

`StuckReadsTest.thoseThatComeThroughAVoterCannotTakeEveryThreadOfAReader` demanded that the voter never run one of the reads itself. On busy cores it did, in one run of four.

## Cause

In that run the reader, a second after its start, declined one read and then said nothing for 121 ms. A voter cannot tell such a reader from a frozen one, so it
[passes over it](../../core/READS.md#where-a-read-runs), as it must. A longer wait would make that rarer but not impossible, and would slow every read that meets a frozen reader.

## Fix

The system is unchanged. The test on real processes now demands what holds at any speed: neither node has more than three threads in the method, the reader
has given up at least three, and further calls are refused. That a voter runs none of them while the reader does answer is checked in simulated time, by
`StalledReadsTest.oneMethodCannotTakeEveryThread`.
