# 2152: The constants of jars that were deployed at once added up

Found by the fixer of bug 1883 (a model), as its remainder.

## How it showed

Eight applications with 15 MB of constants each were deployed at once at a node with 1 GiB. All were accepted, and both nodes of
128 MiB ran out of heap, in two runs of two.

## Cause

Each deployer counted only the code that ran when it began.

## Fix

A node also counts the jars that it is deploying.

## Test

`LargeConstantsTest.jarsThatANodeDeploysAtOnceCountTogether` failed without the fix, and passes with it. The script is
`constants-add-up-in-parallel`.

## Cost

Near a node's limit, a jar may be refused for the sake of one that is then refused too.

## At different nodes

Jars that different nodes took at the same moment still did not count each other (`constants-add-up-at-two-nodes`). Now each node that is asked for its room also
tells of the jars that it runs or is deploying, and a jar with over 1 MiB of constants always asks. A node notes its jar before it asks, so of two at once, at
least one counts the other. Both may be refused. `LargeConstantsTest.soDoJarsThatDifferentNodesDeployAtOnce` failed without this, and passes with it.

Reserving the groups first was rejected, since a reservation that comes before the jar would keep a refused jar in the state.
