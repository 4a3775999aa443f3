# 2422: A read ran again for ever at a guessed frame

## How it showed

A few simulator seeds in a thousand died of a `StackOverflowError` in `ReadTask`.

## Cause

A guessed frame may stand only if some group is known to have run then. Otherwise `Choice` runs the read again at its groups' last word.
If that was the same frame, it still counted as a guess.

## Fix

A frame that is chosen for a second run is no guess.

## Test

`VouchingTest.aGuessedFrameThatProvesToBeItsGroupsLastRunsOnlyOnceMore`.
