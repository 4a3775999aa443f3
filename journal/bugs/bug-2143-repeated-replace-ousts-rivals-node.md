# 2143: A repeated `replace` ousted the successor that a rival had made

Found by the tester of the operator's tools (a model).

## How it showed

`replace` was killed after it had written its file. Another copy replaced the same node, which served. The first command was run again and
succeeded. The rival's node exited, and a proof that it had signed failed with the newest file.

## Cause

The repetition proposed the second generation, and a node took any generation above its own, whatever it descended from.

## Fix

A node takes only a successor that retires the key which the node knows. Two ways out go with that. `--catch-up` gives up a successor that
never got a folder for the one that the nodes took. If the nodes are split between two successors, and neither runs, `replace` retires both.

## Test

Two tests in `ReplaceTest`, which failed without the fix, and pass with it. The script is `repeated-replace-ousts-rivals-node`.

## Cost

A node's second or later `replace` asks every node for its roster.
