# 2125: A move kept out the deployment that a rejoin waited for

Found by market seed 8098 at `a3a31182`, run by a fixer (a model). It was not shown on real processes.

## How it showed

An erasing deployment reached g0 but not g1, and g0 lost its majority. To rejoin, it needed that deployment again. g1 refused it, since
it had begun to move shards to g0. The old jar was refused too, for its erased field.

## Cause

A group that was apart ignored offers of shards, so each move waited for the rejoin.

An operator had two ways out, and a directed test took each before the fix. `stillframe move` back to the source undoes the move, and the
source undoes it by itself after 10 s of silence. In the seed, nobody undid a move, new ones kept beginning, and each new leader of g1 began the 10 s anew.

## Fix

A group that is apart declines an offer from a group that is not, if they run different code. A group that serves has always done so. The source
then undoes the move, which it does only before the hand-over.

## Test

`RejoinAmidMovesTest` fails without the fix, and passes with it.

## Cost

A move to a group that is apart and runs other code may be undone at once. Before, it went on if the target rejoined within 10 s.
