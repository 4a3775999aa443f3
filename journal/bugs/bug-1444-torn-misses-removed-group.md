# 1444: `torn` missed what a removed group had known

Found by a tester of 0.4.0 (a model).

## How it showed

Ten of ten transfers were half done, and `torn` succeeded with "Rows to check: 0".

## Cause

It asked only the groups of the present `cluster.toml`.

## Fix

An answer is complete only if the replica knew each removed group to be gone before the lost time began, and has the same epoch as
the command's file.

## Test

`AtomicUpdateTest.norThoseOfAGroupThatWasRemovedAfterThatTimeBegan` failed without the fix, and passes with it. The script is
`torn-misses-removed-group`. The comparison of epochs has no test.

## Cost

None.
