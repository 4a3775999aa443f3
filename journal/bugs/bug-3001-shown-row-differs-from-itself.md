# Bug 3001: `put` and `delete` refused the value that `rows` had shown

Fixed. Found by piping `rows` into `delete --file -`. It was in no release.

## Cause

An `Optional` may be stored as null. It is shown as `null`, which is parsed as an empty one. The expected value was compared by its bytes, so no `--if-was` could match such a row or field.

## Fix

What is expected is compared by its JSON, which is all that an admin sees. Whether an expected change writes is still decided by the bytes, so it can turn a null into an empty `Optional`. `AdminRowsTest` has the cases.
