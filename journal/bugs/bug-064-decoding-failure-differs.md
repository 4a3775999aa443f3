# Bug 64: A failure to decode refused a read, but could be caught in an update

Found by the tester of stress and limits (a model).

## How it showed

While two groups ran different versions, an argument that the callee's constructor refused gave a read `service_error`. In
an update the same `catch` ran, and the update succeeded.

## Cause

The platform's refusal had the code `service_error`, and `Trial` took any failure with that code for one that the callee had
thrown.

## Fix

A `Conclusion` says whether it is a refusal, whatever its code. An answer that the caller's version cannot decode now
refuses the whole request too, where its constructor's exception could be caught. For an update that begins at cluster
version 3, since 0.2.0 must reproduce its blocks until then.

The first fix caught only a `RuntimeException`, so an `AssertionError` from an answer's constructor could still be caught. It
now refuses too. `soDoesOneWhoseConstructorThrowsAnError`, in the test below, was seen to fail without that.

## Test

`HalfDeployedTest.oneThatCannotBeDecodedRefusesAReadAndAnUpdateAlike`. Both cases were seen to fail without the fix.

## Scripts

`decoding-failure-differs` passes, with `service_error` for both. In its control both catch what the method threw.

## Cost

None. A refusal already travelled in another form than a conclusion.

## An `Error` from an accessor

It was suspected that one could escape while a call is moved. It cannot: codecs read a record's fields, and run none of its methods to
encode it (`RecordAccess`). In `moved-call-accessor-error` a call is moved whose argument's accessor and `hashCode` both throw, and it is
answered.
