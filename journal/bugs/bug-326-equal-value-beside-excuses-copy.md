# Bug 326: during a rollback, an equal hidden value still excused a copy

Found by the second tester of the fixes to queues (a model). It is a gap in the fix of bug 318.

## How it showed

A copy was appended beside an item with the same credit, or staged while a draft with that credit was archived. The credit later became 0.

## Cause

A value that had been read was known only by its bytes.

## Fix

It is known by its row too, and judged by where records were made, whatever values those rows have.

## Test

The cases `beside` and `along` of `HiddenFieldsTest`, seen to fail without the fix.

## Scripts

`equal-value-beside-excuses-copy` passes by the refusal, in both cases and with `CONTROL=1`.

## Cost

Updates that were refused during a rollback for different values are now refused for equal ones too.
