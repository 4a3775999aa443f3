# 1403: The order of keys decided whose user a token was

Found by a tester of 0.4.0 (a model).

## How it showed

A token with two audiences was a user of `web` or of `staff`, by their order in `cluster.toml`.

## Cause

`Users.check` took the first key that fitted.

## Fix

Such a token is refused, with the names of the keys.

## Test

`UsersTest.aTokenForTwoKeysIsRefused` failed without the fix, and passes with it. The script is `two-audiences-take-first-key`.

## Cost

None.
