# 3871: Only three readers were asked about old disks

A part of [bug 24](../no-fix.md#24-disks-that-go-back-with-no-witness), which a tester of old disks (a model) found by reading.

## How it showed

In the simulator, all voters started on old copies while four of five readers had been down. The groups served without an update that the fifth had.

## Cause

A group asked only the first three.

## Fix

It asks all.

## Test

`OldVolumesTest.theLastOfManyReadersIsAskedToo`.

## Cost

Each new leader sends one question to every reader, and repeats it twice a second to one that is down. Any reader that is down delays a restarted group by 2 s.
