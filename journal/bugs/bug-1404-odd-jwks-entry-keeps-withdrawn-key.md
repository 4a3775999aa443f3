# 1404: One odd entry kept an issuer's withdrawn key

Found by a tester of 0.4.0 (a model).

## How it showed

After 40 fetches, a withdrawn key's token still got 200, and the new key's 503.

## Cause

The library refused the whole list for one unknown curve, and a failed read keeps the old keys. A list with a secret in it had the
same effect.

## Fix

Entries are parsed one by one, and one that is not understood is skipped. A list that holds a secret brings no new key, but
withdraws those that it lacks.

## Test

Each of `anUnusableEntryHidesNoWithdrawal` and `aListThatHoldsASecretStillWithdraws` in `UsersTest` failed without the fix, and
passes with it. The script is `odd-jwks-entry-keeps-withdrawn-key`.

## Cost

None.
