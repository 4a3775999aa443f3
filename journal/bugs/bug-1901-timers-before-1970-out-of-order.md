# 1901: Timers for times before 1970 ran in the order in which they were set

Left by the fix of bug 1743, and shown in a test by the fixer of wrong answers (a model).

## How it showed

Timers for the start of 1970, a microsecond before it, 5.1 s before it and `Instant.MIN` ran in that order.

## Cause

`Timer.microsOf` clamped every earlier time to zero, since a negative number sorts last in a timer's key.

## Fix

A timer keeps its negative time, and a search for timers looks at those keys first. Stored keys mean what they did.
Times are clamped only beyond 146,000 years from 1970, as later ones always were.

## Test

`DueTimersTest.thoseBefore1970RunInTheOrderOfTheirTimes` failed without the fix, and passes with it.

## Cost

A search from the first timer takes one more look into the state for each shard. Since cluster version 5, a timer's time may be negative.
