# 3902: Reads and static initializers parsed names of zones by their JDK

Found by the author of the fix of bug 3533 (a model), from reading.

## How it showed

In a jar that names no zone, a read could parse `10:30 CET` with `HH:mm z`. Its answer and its proof then depended on the JDK's locale data (P2), and so did a constant that was parsed that way (P6). It has no script.

## Cause

Bug 3533 had the parse throw only in updates, since saved proofs and accepted jars must compute what they did.

## Fix

Each run says what becomes of such a parse (`NamesOfZones`). A read is refused whole, as `service_error`, so no answer rests on one. A verifier still parses, for saved proofs.
`deploy` refuses a new jar whose static initializers parse one. Neither needs a cluster version, since no block runs a read again. [The options, and what stays](../time-zones.md#what-a-formatter-recognises), are with the design.

## Test

`NamesOfZonesTest.norDoesARead`, in both engines, and `norAStaticInitializer`. `TimeZoneProofTest.aSavedProofWhoseReadParsedTheNameOfAZoneStillHolds` has the other side.

## Cost

A read that parsed with `z` or `v`, against the manual, now fails.
