# 1883: Jars with few constants each added up, and ended nodes with smaller heaps

Found by the tester of bug 1544's fix (a model).

## How it showed

A node with 1 GiB took applications with 15 MB of constants each, until the two nodes of 128 MiB ran out of heap. An application
that grew in steps of 15 MB while a small node was down ended that node at each start.

## Cause

Every node has room for 16 MiB of constants, and each jar counted on that room again. The deployer asked nobody about a smaller jar,
no node reported less room, and only the leader's heap bounded the code of all applications.

## Fix

The deployer also asks every node when all applications' constants together pass another multiple of 16 MiB, and then a silent
node is a refusal. A node reports the room that it really has, and the third of its heap that all code may take. `CodeGrowth` has
the rule for both the deployer and the leader.

## Test

`LargeConstantsTest.allApplicationsTogetherMustFitTheSmallestReplica` and `smallStepsDoNotAddUpWhileANodeIsDown` failed without the
fix, and pass with it. The script is `constants-add-up-on-smaller-nodes`, also with `CASE=steps`.

## Cost

While a node is down, even a small jar is refused if it is the one that passes such a multiple. Clusters with under 16 MiB of constants
see no change. A node's vitals have one more field, in a message that no release has.
