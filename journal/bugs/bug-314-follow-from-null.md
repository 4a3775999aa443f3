# Bug 314: the TypeScript client's `follow` threw a `TypeError` for a position of null

Found by the tester of the clients (a model).

## How it showed

A database gives null for a position that was never stored. `follow` took it, and `next` threw.

## Cause

The check of the position saw the text "null".

## Fix

Null counts as no position, as in Java.

## Test

"a position that was never stored begins with the rows" in `follower.test.ts`, seen to fail without the fix.

## Scripts

`follow-from-null` fails without the fix. It passes with it, and with `CONTROL=1`.

## Cost

None.
