# 2240: Claims that were empty or uneven vanished

Found by a tester of 0.5.0 (a model).

## How it showed

`{"organization": {"north": {}}}` and the same with `south` gave a service the same claims. So did two lists of objects that differed in which one had a role.

## Cause

The flat form had only names with values, and left out members that did not line up.

## Fix

A name with no value is kept with an empty list, and each element of an uneven list is also given under its place. Refusing such tokens
would have shut out every user with `"groups": []`.

## Test

`UsersTest.noNameOrValueOfAClaimVanishes`.
