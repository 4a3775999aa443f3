# Bug 384: an update that scanned rows with a default in their constructor ran out of time

Found by the tester of the fixes to types (a model). The fix of bug 364 caused it.

## How it showed

With a removed field in the rows, an update that scanned 10,000 orders and put one took over 1 s of CPU, and was `over_budget`.

## Cause

The first put read every scanned row again, part by part.

## Fix

A row is read again only once one of its records is put or sent.

## Test

`UnknownFieldsTest.aRowThatReadingChangedIsReadAgainOnlyIfAPartOfItIsPut`, seen to fail without the fix.

## Scripts

`default-makes-scan-slow`. Its verdict depends on the machine's speed.

## Cost

None.
