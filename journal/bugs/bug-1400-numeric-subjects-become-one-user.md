# 1400: Two users with long numeric ids were one

Found by a tester of 0.4.0 (a model).

## How it showed

One user read the cart of another, whose id of 21 digits differed in its last. Two tenants merged likewise.

## Cause

The JWT library makes a `double` of a number that is too long for a `long`. It also replaces bytes that are not UTF-8, and takes
the last of two nested members with one name.

## Fix

`Claims` reads the payload itself, strictly. Numbers keep their digits. A `sub` must be a text or a whole number, and malformed
text or a repeated name is refused.

## Test

Each of `numbersKeepEveryDigit` and `aTokenThatCanBeReadInTwoWaysIsRefused` in `UsersTest` failed without the fix, and passes with
it. The script is `numeric-subjects-become-one-user`.

## Cost

A new token is parsed twice, which was not timed. Rows that 0.4.0 stored under a rounded subject stay under it.
