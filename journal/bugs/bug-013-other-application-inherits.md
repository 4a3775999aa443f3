# Bug 13: another application inherited a removed service by its name

Found by the tester of writing and changing an application (a model).

## How it showed

A blog with a service `notes` read the row, and handled the message, that a bank's rolled-back `notes` had left.

## Cause

Rows and queues are named by their service, and nothing said whose a removed service was.

## Fix

A service's [history](bug-008-returning-table-zeroes.md) names its application. `Returns` refuses the name to any other until the
service is dropped, which [now takes its messages too](bug-049-dropped-mail-runs.md). A service that 0.2.0 removed goes to a jar
that has run, or to the cluster's only application.

## Test

`ReturningServiceTest.anotherApplicationGetsItsNameOnlyOnceItIsDropped`, seen to fail without the fix.

## Scripts

`other-application-inherits` failed before the fix. After it it passes by the refusal, and with `CONTROL=1` the blog starts empty.

## Cost

None beyond the refusal.
