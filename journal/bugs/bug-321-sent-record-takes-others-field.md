# Bug 321: during a rollback, a record that was put and sent gave one row's hidden field to another

Found by the second tester of the fixes to queues (a model). The fix of bug 294 caused it.

## How it showed

The old version put one new plan under a user, unread, and sent it to be put under another. The second user's credit of 500 became the first one's 7.

## Cause

The message took what the record had taken over in its row, though it could not have been made from that row.

## Fix

It does so only if the update has read the row. If it has, the record is taken for that row's, as in open bug 10.

## Test

`HiddenFieldsTest.butNotWithThoseOfARowThatWasNotRead`, seen to fail without the fix.

## Scripts

`sent-record-takes-others-field` passes, and with `CONTROL=1`.

## Cost

None.
