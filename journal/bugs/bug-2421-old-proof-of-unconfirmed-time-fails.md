# 2421: A true proof of 0.5.0 failed if its read had asked a lone group for the time

## How it showed

On 0.5.0, one of two groups of one replica started alone, and answered a read of `cx.now()` with a proof. That release verified it.
The new verifier said that the read fails as `unavailable`.

## Cause

The refusal of an unconfirmed time also applied where the verifier runs a read again by an earlier release's rules.

## Fix

Those rules tell the time as before.

## Test

`UnconfirmedTimeTest`.
