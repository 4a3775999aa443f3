# 1407: A token of an issuer's new key was refused for good

Found by a tester of 0.4.0 (a model).

## How it showed

An issuer with no `kid` replaced its key, and a good token got 401 once.

## Cause

A node said "try again" only if no key fitted the header, and with no `kid` the old key fits.

## Fix

A token that names no key is refused only by a read of the JWKS that began after the token was first seen.

## Test

`UsersTest.aTokenThatNamesNoKeyIsRefusedOnlyByALaterRead` failed without the fix, and passes with it. The script is
`rotation-without-kid-refuses-users`.

## Cost

A forged token with no `kid` gets 503 for about a second before its 401.
