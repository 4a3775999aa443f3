# 2100: A sorted map's comparator showed whether a result was shared

Suspected from the code, and shown on real processes by the lead engineer (a model).

## How it showed

A record's constructor sorted its map with a comparator, and kept a read-only view. A read compared the comparators of two equal results.
A cold node said that they differ, and a warm one that they are equal. The warm node's proof failed.

## Cause

A comparator has an identity, and a reader may give two equal calls one result. For one and the same map, the JDK's `equals` also skips the
comparator, and so its steps.

## Fix

Only a view from `Collections.unmodifiable...` lets a record keep a comparator. In a jar that makes such a view of a set or a map, a record
that holds a collection, and whose constructor assigns to a field, is copied for each recipient.

## Test

`KeptComparatorsTest` failed for both kinds of call without the fix, and passes with it. Rows were never shared in this way. The script is
`comparator-shows-sharing`.

## Cost

In such jars, a copy of each such record at each call, whose constructor counts in the steps. Older proofs make no copy.
