# 1408: A revoked key finished a slow request

Found by a tester of 0.4.0 (a model).

## How it showed

25 s after `key revoke`, the revoked keys committed an update, read a new row and deployed a jar.

## Cause

A program's key was checked only when the request's head arrived.

## Fix

Every path checks the caller when the request runs. A follower's request is checked once more before its reply, since it waits for
changes.

## Test

`EndedAccessTest.aRequestThatBeganBeforeItsKeysEndDoesNotRun` failed without the fix, and passes with it. The script is
`revoked-key-finishes-slow-request`.

## Cost

One comparison of references for each call. Requests that are not calls are routed twice.
