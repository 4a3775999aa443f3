# 1432: A replacement just after a forced election made two majorities

Found by the tester of the fixes to rejoining (a model).

## How it showed

As bug 1421, with the two commands in the other order.

## Cause

The election could be ordered with no majority up, and the order then waited 10 s for one.

## Fix

The command itself waits up to 10 s for a majority, with all its checks at each look, and otherwise refuses.

## Test

`ForcedSuccessorTest.noElectionIsForcedBeforeAMajorityAnswers` failed without the fix, and passes with it. The script is
`forced-election-then-replacement-splits-group`.

## Cost

The operator must reach a majority of the group over HTTP.
