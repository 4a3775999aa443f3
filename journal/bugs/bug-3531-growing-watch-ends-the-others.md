# 3531: One watch that grew too long ended the others

Found by a tester of the clients (a model).

## How it showed

In `growing-watch-ends-the-others`, an empty list grew past the node's room for an answer. The TypeScript client then ended five short watches for good, with that list's `over_budget`.

## Cause

A result that could not be written as JSON ended its whole stream. The client guessed the culprit from the lengths of the last answers, which say nothing about the next.

## Fix

On the node, a result that cannot be written is that read's failure, like any other `over_budget`, and its watch has a result again when the rows allow. The same holds for a result that a reader with more room has computed.

A stream still ends if its answers are too long together, or if one read keeps a thread past its deadline. The client then tries each watch alone, and ends the one that fails, or else the one that is longest now.
That works with nodes of 0.6.0 too.

## Test

`WatchTest.aResultThatOutgrowsTheNodesRoomFailsAloneAndOnlyWhileItDoes`, and the last two tests of `users.test.ts`.

## Cost

After such an ending the client opens one stream for each of its watches in turn, as it does after other refusals.
