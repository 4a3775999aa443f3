# 2242: A renewed token signed its user out

Found by a tester of 0.5.0 (a model).

## How it showed

An issuer's new key under an old `kid` gave 401. The TypeScript client took a token with one more audience for another user's.

## Cause

A node waited for the JWKS only if no key had the token's `kid`. The client compared whole lists of audiences.

## Fix

Any token that no key has signed gets 503 until a later read of the JWKS, so a forged one gets its 401 up to a second later. The client takes
a token whose audiences include the fewest that it has seen, or are among them, since a node refuses one that names two keys.

## Test

`UsersTest.aNewKeyUnderAnOldNameSignsNobodyOut`, and `users.test.ts`.
