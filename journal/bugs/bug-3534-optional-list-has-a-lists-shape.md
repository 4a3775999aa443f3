# 3534: A follower went on from an optional list to a list

A lead of a tester of the clients (a model), from reading. It was shown on the table's shape alone, and has no script.

## How it showed

A row that lacks a field shows it as `[]` if it is a `List`, and as `null` if it is an `Optional<List>`. A rollback from one to the other, past a version without the field, did not make followers begin again. Their copies would keep the other form (P9).

## Cause

A table's shape was its JSON schema, which is the same for both types.

## Fix

The shape also has the kind of each field. No ordinary upgrade changes a kind without changing the schema too.

## Test

`TableLogTest.aListAndAnOptionalListAreTwoShapes`.

## Cost

None. A shape is neither stored nor sent.
