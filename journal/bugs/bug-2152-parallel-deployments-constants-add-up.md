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

## What is left

By reading only: jars that different nodes take at the same moment do not count each other, so only the leader's heap bounds their sum.
The check would have to follow the groups' reservation.
