# 2241: Tokens passed that their issuer had restricted

Found by a tester of 0.5.0 (a model).

## How it showed

A token with a `cnf` worked for any bearer. A key whose `key_ops` had only `encrypt` verified, and an `nbf` of 10^16 passed.
Tokens with no `aud` could not be used at all.

## Cause

The node ignored `cnf` and `key_ops`, and the JWT library's dates overflow.

## Fix

A bound token is refused unless its client key has `cnf_checked`. The node compares the times itself. `audience_claim` names the claim
that stands in for a missing `aud`.

## Test

`UsersTest` has a case for each.
