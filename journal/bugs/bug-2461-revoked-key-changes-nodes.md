# 2461: A revoked key's change of nodes could begin

Found by the tester of the fix to bug 2107 (a model).

## How it showed

A cut link held a wish for the controller. The leader ended the wish's key, the link healed, and the wish was stored.

## Cause

The controller's route was written beside that fix, and sent no key's mark.

## Fix

It sends the mark, as every other route to a leader does.

## Test

`EndedAccessTest.aChangeOfNodesThatACutLinkHoldsIsNotBegunAfterItsKeysRevocation` failed without the fix.
