# 1322: A loan slipped under a deployment's fence

Found by a tester of 0.4.0 (a model).

## How it showed

An atomic update stored an enum constant in another group while a jar without it was deployed. Both succeeded, and the row could
not be read.

## Cause

The ban on new loans ended in the block that stored the fence, but fences were read from the state before each block. So that
block lent rows with no fence among their conditions.

## Fix

Fences are read from the block's own state, after its chores.

## Test

`AtomicFenceTest.norCanItWithALoanOfTheFencesOwnBlock` was seen to fail without the fix, and to pass with it.

## Cost

None.
