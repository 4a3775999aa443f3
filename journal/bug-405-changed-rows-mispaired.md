# Bug 405: records that a constructor shared, dropped or moved lost or swapped hidden fields

Found by the tester of the second fixes to types (a model). The fix of bug 376 caused four such faults.

## How it showed

`billing = shipping` lost a removed field, as did two look-alike items when a third was dropped. Two lists were taken for each other. A row of 200 KB was `over_budget`.

## Cause

Lists were paired as records are, a shared record counted twice, and parts that reading had not changed were read again.

## Fix

`Origins` pairs only records, under their nearest paired holder: first those of one field in order, and then any that looks like no other.
A part whose bytes are unchanged is not read again.

The finder's matrix has 19 constructors and 150 random rows each, on real processes. Before bug 364's fix, 151 rows were wrong after a rollback and 561
after a removal. Now 1 and 84 are. The one, in both, is a record that a constructor makes and that looks like one which it drops. It was right or refused before.

**What is left.** After a removal, look-alike records lose the field if a constructor drops some of them or moves them into one list. During a rollback that is refused.
So do the items behind one that it drops, if it also makes a record, as the tester of the final fixes (a model) found.
Noting each record as it is decoded would settle it, and was not tried.

## Test

`UnchangedRecordsTest.aConstructorMayDropOrShareRecords` and `UnknownFieldsTest.norAreItsPartsThatReadingLeftAsTheyWere`, seen to fail without the fix.

## Scripts

`shared-default-drops-field`, `filtered-list-drops-twins-fields`, `moved-line-swaps-hidden-fields` and `checked-row-over-budget` pass. `trimmed-list-drops-twins-fields` and `default-beside-dropped-line-drops-fields` are expected to fail.

## Cost

None.
