# 2145: A resumed change of the nodes ousted a rival's successor

Found by the tester of the operator's tools (a model). The fix of [bug 2143](bug-2143-repeated-replace-ousts-rivals-node.md) left it.

## How it showed

While a `reader add` was unfinished, `replace` was killed twice in one copy of the folder, and succeeded in another. The first copy's
`reader add` then succeeded. The rival's node exited, and its proofs failed with that copy's file.

## Cause

A node takes a new epoch with any later generation, and the command checked its roster only with nodes that ran under the file's epoch.

## Fix

The command compares its roster with those of the nodes under earlier epochs, when it starts and before it announces, and refuses a rival.

## Test

`ReplaceTest.aResumedChangeYieldsToTheSuccessorThatARivalHasMade`. The script is `resumed-change-ousts-rivals-node`.

## Cost

Before it announces an epoch, a command asks every node for its status and roster.
