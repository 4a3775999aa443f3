# 2173: A priority queue showed whether a result was shared

Found by the tester of the fixes to the core (a model), beside bug 2101.

## How it showed

A read put results of calls into a `PriorityQueue`, two of them twice, and removed the duplicates through its iterator. A warm node answered 12,
and a cold one and a proof 13.

## Cause

The JDK's queue finds the member to remove by identity, and a reader may give two equal calls one result.

## Fix

Service code gets `MeteredQueue`, which keeps each member in a box of its own. It does what the JDK's does with copies.

## Test

`SharedMembersTest` failed without the fix, and passes with it. It also compares 5,000 seeded steps with the JDK's queue. The script is
`shared-result-reorders-queue`.

## Cost

One small object for each member. An older proof whose read put one object into a queue twice, and removed it so, may no longer verify.
A member that cannot be compared now fails when it is first compared, and not when it is the first to be added.
