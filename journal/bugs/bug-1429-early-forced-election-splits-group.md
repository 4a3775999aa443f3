# 1429: A forced election just before a successor started made two majorities

Found by the tester of the fixes to access (a model).

## How it showed

As bug 1421, but the command ran while the successor was still starting. Its order lasts for 10 s, and counted the successor then.

## Cause

The fix of bug 1421 looked only at successors that answered.

## Fix

A successor that does not answer counts as one that may be empty. A `replace --force` within those 10 s is bug 1432.

## Test

The first refusal in `ForcedSuccessorTest` failed without the fix, and passes with it. The script is
`early-forced-election-splits-group`.

## Cost

None.
