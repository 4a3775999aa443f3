# 2221: Service code could catch a broken invariant

## How it showed

It was found by reading. With a `cx` that throws as the core's assertions do, a read that catches exceptions answered as if it had its row.

## Cause

The core asserts with `IllegalStateException`, which handlers saw like any other, and which otherwise became a `service_error`.

## Fix

`PlatformError.ruledOut` rethrows one that the core has thrown, which it tells by the top of the stack. So the replica ends, as for any broken invariant.
It does the same for a `NullPointerException` or the like that arises in the state tree or the store, which are given only checked bytes.
A type of its own would have needed an edit of every assertion, and the next one would have forgotten it.

## Test

`BrokenInvariantTest`.

## Cost

Such a fault elsewhere, as in a codec, can still be caught: `cx` throws those for a service's own mistakes too, which must not end a replica.
