# 2120: A deployment was refused for good, with no reason

Found by market seed 2049, run by a fixer (a model) before the fix of bug 1942. It was not shown on real processes.

## How it showed

A deployment was refused during a move. The next try got `bad_request` with only "another group has refused it". A third try passed.

## Cause

When one group refuses a jar, the deployer stops the others' reading of their rows. That stop names only the jar, so the next try of the jar
can meet it, and the deployer took it for a verdict.

## Fix

The deployer reports a refusal that gives a reason, if there is one. Otherwise it answers `unavailable`, and says to deploy again.

## Test

`StoppedReadingTest` failed without the fix, and passes with it.

## Cost

None.
