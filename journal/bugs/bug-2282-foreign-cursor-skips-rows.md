# Bug 2282: a foreign cursor, page or position skipped rows

## Cause

None of them named its index, order or table, so each was taken wherever it was sent.

## Fix

[Each now names what it belongs to](../cursors.md).

## Test

`CursorsTest`, `FollowerTest` and `follower.test.ts`.
