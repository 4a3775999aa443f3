# Bug 26: A retry was compared by 32 bits

Found by an earlier tester (a model).

## How it showed

A caller with a limited key chose an argument whose hash collided with an admin's call under the same idempotency key. It
got that call's reply, and its own update never ran.

## Cause

A receipt kept 32 bits of an unsalted hash of the caller, the method and the argument, so anybody could work out a
collision.

## Fix

A `Fingerprint` keeps the caller and the method whole. The key and the argument are hashed to 48 bits, with a salt from the
leader's private key that no client learns. It begins at cluster version 3, since 0.2.0 must be able to read the receipts
until then. Older receipts are compared as before until they expire.

## Test

`IdempotencyKeysTest.aCallThatWasChosenToCollideIsRefused`, which was seen to fail with the salt switched off.

## Scripts

`idempotency-32-bits` passes: the other call is a `bad_request`. It has no control.

## Cost

A new form of the receipts' rows, in which a key takes 4 to 14 bytes more.
