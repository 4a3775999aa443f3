# 1425: A candidate with a slow disk dropped the elections that it had won

Found by seed 27 of `RunTest`.

## How it showed

A group of three with one slow disk went through three elections in 1.7 s, and refused a read that P8 owed.

## Cause

A campaign waits for its own vote to reach the disk. At that moment it could be both won and overdue, and `Election.turn` asked
first whether it was overdue.

## Fix

A campaign that is won does not expire.

## Test

`ElectionTest.aCandidateWhoseOwnVoteIsTheLastToBeSavedWinsThatTerm` failed without the fix, and passes with it. So did the seed,
on the commit where it had failed.

## Cost

None.
