# 1412: A replacement that no node answered left the old key valid

Found by a tester of 0.4.0 (a model).

## How it showed

After two such replacements, `verify` accepted a new frame that only the two retired keys had signed.

## Cause

The key's end was read from the nodes' clocks, and was left out if none answered.

## Fix

The operator's clock gives the end then, as it already did when no node was sure of the time.

## Test

`EndedAccessTest.aReplacementEndsTheOldKeyThoughNoNodeAnswers` failed without the fix, and passes with it. The script is
`unanswered-replace-leaves-keys-valid`.

## Cost

If that clock is behind the cluster's last frame, proofs of the frames in between no longer count the old key.
