# Bug 201: a few arguments that decode large ended a node

Found by the tester of the fixes to memory (a model).

## How it showed

A full group with a heap of 256 MiB got two reads and two updates at once. Each argument was 1.9 MB of JSON, and 60 MB once
decoded. The node ran out of memory.

## Cause

What is decoded outside a run had 64 MiB on every thread, whatever the heap. A read sought room for it only afterwards, and an
update never.

## Fix

`DecodingRoom` seeks room as a value grows, and refuses in the middle of it.

| Value | Its room |
|---|---|
| A read's argument, an argument for another release, a moved call's result | The room that all reads share |
| An update's argument, at the node that takes it and at its leader | The memory for large calls. One thread parses them, one at a time |

An update that may have run under an earlier leader is not refused for this. Nor is a message, which has been accepted: its
argument may still take 64 MiB, on that same thread.

## Test

`WideArgumentsTest.anUpdateIsRefusedOnlyIfItsArgumentHasNoRoom` and `aReadIsStoppedInTheMiddleOfItsArgument`. Both were seen to
fail without the fix.

## Scripts

`wide-arguments-end-node` passed twice, and with `CONTROL=1`. `shared-argument-fills-heap` and `decoded-rows-fill-heap` pass.

## Cost

A full group refuses as `overloaded` an update whose argument takes over 16 MiB once decoded.
