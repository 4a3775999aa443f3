# 3533: A parse depended on which zones the JDK knows

Found by the author of named time zones (a model), from reading. A tester of edge cases (a model) added the letters `z` and `v`.

## How it showed

`LocalDateTime.parse("2027-07-01T00:00Z[Europe/Newtown]", ISO_DATE_TIME)` succeeded on a JDK that knows that zone, and threw on one that does not. So did `HH:mm z` with a name such as `CET`, in a jar that names no zone.
Replicas on two JDKs then disagreed about the update (P6). It has no script.

## Cause

The sandbox judged the zone that a parse had found, but the JDK's own list decided whether it found one.

## Fix

Every parse with a formatter passes through `TimeParsers`. `NewZoneNames` makes one character unreadable in each name that the built-in edition lacks, so the parse ends as on a JDK without that name, with the same message.
From cluster version 7 on, an update's parse with `z` or `v` throws, as the manual always said. The calls are redirected after the metering, so no count of steps has changed.

[The options](../time-zones.md#what-a-formatter-recognises) are with the design, as is what stays.

## Test

`TimeZonesTest.aNameThatOnlyThisJdkKnowsParsesAsOnAJdkWithoutIt` teaches the JDK some zones. `NamesOfZonesTest` has both cluster versions.

## Cost

Each parse with a formatter also asks for its description. A process's first parse that may meet a zone reads the built-in edition. An update that parsed with `z` or `v` throws after `upgrade`.
On a JDK that knows a later zone, this release and 0.6.0 differ about that name, as two JDKs did before.
