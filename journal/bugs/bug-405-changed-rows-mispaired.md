# Bug 405: records that a constructor shared, dropped or moved lost or swapped hidden fields

Found by the tester of the second fixes to types (a model). The fix of bug 376 caused four such faults.

## How it showed

`billing = shipping` lost a removed field, as did two look-alike items when a third was dropped. Two lists were taken for each other. A row of 200 KB was `over_budget`.

## Cause

Lists were paired as records are, a shared record counted twice, and parts that reading had not changed were read again.

## Fix

0.3.0 paired only records, under their nearest paired holder. The finder's matrix had 19 constructors and 150 random rows each, on real processes. Before bug 364's
fix, 151 rows were wrong after a rollback and 561 after a removal. With that pairing 1 and 84 were: look-alike records lost the field if a constructor dropped some of them.

Now [running code knows every stored field](../stored-fields.md), and nothing is paired. Erasing works on bytes, and runs no constructor.

## Test

`ErasureTest.aFieldIsFoundAndErasedAtAnyDepth`, and `StoredFieldsTest`.

## Scripts

`erased-field-stays-erased` has such a constructor, and fails on 0.3.0.

## Cost

Removing a field that holds data needs `--erase`.
