# 1826: A shard that had moved took a token that saw its borrower's lost update

Suspected by the tester of the operator's tools (a model), and shown in the simulator by its fixer (a model). It has not been shown
on real processes.

## How it showed

As in bug 1511, g0 started on an old disk and gave a row of g1 back as unchanged. The shard then moved to g3, before g0 learned of
its loss. g3 answered the lost token with the old value.

## Cause

The record of late returns stayed with g1.

## Fix

A move's last parcel carries the source's late returns. The target keeps them, and also holds them against the losses that it has
heard of already.

## Test

`LostLoanTest.aLenderRefusesThemAlsoIfABorrowerOnOldDisksGaveTheRowBackFirst` failed before, in its case with a move. No test has
the target hear first.

## Cost

20 bytes in that parcel for each table and borrower. The target also refuses the lost tokens if the late return was to another shard
of the source.

## What was left

The indexes were not always filled again, which is bug 2110.
