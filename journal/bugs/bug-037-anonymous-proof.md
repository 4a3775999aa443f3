# Bug 37: On loopback, a proof showed stored rows to a caller with no key

Found by an earlier tester (a model).

## How it showed

A caller with no key asked for a proof of a password check, and found the stored password in it.

## Cause

The anonymous caller had the right to proofs, on the ground that it could call every exposed read anyway. But a proof holds
the rows behind an answer.

## Fix

It has no such right, so it gets no proof, no trace and no exception's text.

## Test

`KeylessCallerTest`, on a real node, which was seen to fail with the right given back. `ObservabilityTest` does not show it,
since its client always sends a key.

## Scripts

`anonymous-proof` passes. It has no control.

## Cost

On loopback, proofs and traces need the admin key or one made with `--proofs`.
