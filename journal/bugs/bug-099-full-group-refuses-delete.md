# Bug 99: a full group refused a delete that returned its row

Found by the tester of suspected losses on disks (a model).

## How it showed

In a full group, an update that deleted a row of 5 KB and returned it in a record was `overloaded`.

## Cause

A reply of over 4,096 bytes counted as growth, and was a little larger than the row that went.

## Fix

An update that makes its tables smaller may put its reply and messages into a reserve of 15% of the limit, of which other
clients' updates can use only a third. One that frees more than it keeps always runs.

## Test

`ReserveTest.aFullGroupTakesDeletesThatReturnTheirRows`, seen to fail without the fix.

## Scripts

`full-group-refuses-delete` passes, also with `CONTROL=1`.

## Cost

The state may pass its limit by that reserve until the keys expire. Deletes whose replies outweigh their rows by more than
that must wait for it.
