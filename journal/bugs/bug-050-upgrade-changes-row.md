# Bug 50: The first start after 0.1.0 changed an acknowledged row

Found by an earlier tester (a model).

## How it showed

An update of 0.1.0 had stored three bids from `sorted().distinct()`. After the upgrade the row held two.

## Cause

A log of 0.1.0 holds commands, so its tail runs once more. The sandbox's `distinct`, `concat` and natural orders had changed
since, and no longer skipped comparisons as the JDK's do on a sorted stream.

## Fix

While those blocks run, and while their code's constants are made, `Version1` has these methods do what they did in 0.1.0. A
reading of the other changes since then in `Streams`, `Values`, `Strings`, `Formats`, `Numbers`, `Patterns` and `Containers`
found no other result that 0.1.0 could repeat and that now differs.

## Test

`Version1Test`. Four of its cases were seen to fail with the old `distinct` taken out.

## Scripts

`upgrade-changes-row` passes. It has no control.

## Cost

A jar whose constants differ is loaded a second time for that one start.
