# Bug 294: during a rollback, a copy that was made beside a change of its row later zeroed a hidden field

Found by the tester of the last fixes (a model). It is a gap in the fixes of bugs 290 and 297.

## How it showed

The old version counted an edit in a user's row, and staged a changed user over a draft, or set a timer with one. The newer version
returned and stored that copy, and a credit of 500 became 0.

## Cause

An update that wrote the row which it had read was trusted, as if one successor accounted for every record that it made.

## Fix

Writing the row excuses nothing any more. An update that reads a hidden value is refused if it makes a record of that type in a message, in
another table, or over a row that it has not read. There are two exceptions:

- The very object that it has put in a row which it has read may be sent, and now carries the fields that it took over in the row. Bug 297 needs that.
- A value that has moved as it is does not stand in the way of a record in an old one's place. Bug 216 needs that.

What is left is [bug 10](bug-010-rollback-drops-field.md)'s: the old version has the same code for a copy as for a use that must go on.
That is so for a copy in the same row (a new item of a list), over another row of the table that was read too (a transfer), beside a move, and
of a read's answer (a result that was computed).

## Test

`HiddenFieldsTest.aCopyIsRefusedEvenIfTheRowIsChangedToo`, in five cases, and `aRecordThatWasPutIsSentWithTheFieldsThatItTookOver`. All were seen to
fail without the fix. `rowsOfOneTableMayBeChangedTogether` shows what is still taken.

## Scripts

`counted-draft-outlives-rollback` and `timed-copy-outlives-rollback` pass by the refusal, and with `CONTROL=1`.

## Cost

During a rollback, one update cannot change records of one type in two tables, if one of them has a hidden value. Nor can it send a new record before it has
put it. Deploying a new jar ends the refusals.
