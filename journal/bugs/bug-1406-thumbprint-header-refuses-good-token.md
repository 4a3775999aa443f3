# 1406: A thumbprint in its header got a good token refused

Found by a tester of 0.4.0 (a model).

## How it showed

A well signed token with `x5t#S256` got 401.

## Cause

The library's matcher demanded that thumbprint of the listed key.

## Fix

Keys are chosen by `alg` and `kid` alone.

## Test

`UsersTest.aThumbprintNeedNotBeListed` failed without the fix, and passes with it. The script is
`thumbprint-header-refuses-good-token`.

## Cost

None.
