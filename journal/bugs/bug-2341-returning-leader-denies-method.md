# 2341: A returning leader denied a method that had been deployed seconds before

Found by market seed 30509 at `5f48fcbd`. It was not shown on real processes.

## How it showed

After a forced election and a deployment, the old leader's links healed. It gave `not_found` to updates with no token, from code that was
4 s old.

## Cause

A node trusts its own refusal if it is prompt, and has the code of its stable frame. It was prompt as soon as it heard its successor,
but its stable frame moves only with the next words.

## Fix

The code must also be that of a frame within the staleness limit of the cluster clock. Until then the update waits, as for bug 2123.

## Test

Five of the 20 seeds of `ReturningNodeTest` failed without the fix, and all pass with it. With no forced election, 80 tries did not show it.

## Cost

None is known.
