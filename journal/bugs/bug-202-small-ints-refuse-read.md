# Bug 202: a full group refused a read of 700 KB of small numbers

Found by the tester of the fixes to memory (a model). The fix of bug 35 caused it.

## How it showed

On a full heap of 256 MiB, a read of 700 rows, each a list of 1,000 small ints, was always `overloaded`.

## Cause

`ListCodec` priced each number at 32 bytes, though those from -128 to 127 share their boxes and take only a reference.

## Fix

It counts only the boxes that are made.

## Test

`DecodedValuesTest.numbersCountOnlyIfTheyTakeAnObjectOfTheirOwn`, seen to fail without the fix.

## Scripts

`small-ints-refuse-read` passes, also with `CONTROL=1`.

## What is left

The count still includes values that the code has let go of, as [bug 35](bug-035-decoded-values-fill-heap.md) says. By that
count the same read is still refused in a full group if its numbers are larger.
