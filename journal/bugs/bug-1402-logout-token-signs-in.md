# 1402: A logout token signed its bearer in

Found by a tester of 0.4.0 (a model).

## How it showed

A back-channel logout token updated its user's cart.

## Cause

Nothing looked at `typ` or `events`.

## Fix

A token is refused if it has an explicit type other than that of an access or ID token, or an event that is named by a URI. A
`cnf` claim is still taken, since a proxy may have checked its proof.

## Test

`UsersTest.onlyASignInIsTaken` failed without the fix, and passes with it. The script is `logout-token-signs-in`.

## Cost

None.
