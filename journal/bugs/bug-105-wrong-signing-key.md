# Bug 105: a damaged signing key spoiled proofs, and nothing said so

Found by the tester of suspected losses (a model).

## How it showed

5 of 6 proofs never verified, and `status` said healthy. This is one of the bug's three parts.

## Cause

A start checked only the key's length and digits.

## Fix

A node refuses to start unless its key matches its `public_key` in `cluster.toml`.

## Test

`MixedFilesTest.anotherSigningKeyIsRefused`, seen to fail without the fix.

## Scripts

`wrong-signing-key` passes by the refusal, and with `CONTROL=1` all 6 proofs verify.

## Cost

None.
