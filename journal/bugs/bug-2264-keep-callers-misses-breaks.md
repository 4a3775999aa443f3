# Bug 2264: `--keep-callers` let breaking jars through

Found by a tester of release 0.5.0 (a model), or while fixing what that tester found.

## How it showed

A record left its sealed interface, an empty record gained a field, or a `long` became a `double`. Old calls then failed, or were rounded.

## Cause

The comparison took the numbers for one chain of widenings. It knew nothing of the `type` that the Java client sends, of empty bodies, of what keys may hold, or of shard keys.

## Fix

`JsonComparison` and `BrokenCallers` name each of those. Taking an empty body for a record of `@Added` fields would not have been enough, since the clients send null for no argument.

## Test

`BrokenCallersTest`.

## Cost

None.
