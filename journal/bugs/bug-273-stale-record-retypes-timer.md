# Bug 273: a record of types that 0.2.0 had not kept up let a timer run with garbage

Found by the tester of the operator's tools (a model).

## How it showed

In the middle of an upgrade, a leader of 0.3.0 took one deployment, and one of 0.2.0 then removed the service. After `upgrade` it returned with
`pay(Double)` for `pay(Integer)`, and a waiting timer paid -6.08E250.

## Cause

Any row of `PastTypes` counted as the whole record, though 0.2.0 adds nothing to it.

## Fix

A row that is written under cluster version 2 says so. It still tells old types, but its service counts as unrecorded, so the last jar is asked
([bug 171](bug-171-old-timer-retyped.md)).

## Test

Both tests of messages in `UnrecordedTypesTest` have such a row now. They were seen to fail with its mark ignored.

## Scripts

`stale-record-retypes-timer` passes by the refusal, as does its control.

## Cost

Until `stillframe upgrade`, a removed service with waiting messages returns only in a jar that has run.
