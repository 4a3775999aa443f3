# Bug 407: a dropped service was bound by the shard keys of a jar from 0.2.0

Found by the tester of the last fixes (a model).

## How it showed

A service that 0.2.0 had removed was dropped, and begun anew with another shard key. A later version that added a read with one of the old names was refused.

## Cause

`deploy` loaded past jars to learn the shard keys of removed methods ([bug 209](bug-209-retry-after-component-shard-key.md)), and did not know of the drop.

## Fix

That search is gone. [Declared tables](../declared-tables.md) catch at run time what it guarded against. A name that 0.3.0 has already put on
record in this way stays bound, and the refusal says to give the method a new name.

## Test

`dropped-service-bound-by-old-jar`.
