# Bug 124: Service code caught a refusal of the platform, and answered with a part

Suspected from reading the code (by a model).

## How it showed

With a record whose constructor refuses its own output as the argument, a call that had moved to another node, or an
update's call, threw a `ServiceError` that its caller could catch. The simulator shows both.

## Cause

`InquiryTask`, `Moves.adopt` and `Trial` told a refusal from an exception by its code alone, and a failure to decode has the
code `service_error`.

## Fix

A `Conclusion` says whether it is a refusal, and all three ask it. See bug 64.

## Test

`UndecodableValuesTest`. Both cases were seen to fail without the fix.

## Scripts

It has none. `decoding-failure-differs`, of the same cause, passes.

## Cost

None.
