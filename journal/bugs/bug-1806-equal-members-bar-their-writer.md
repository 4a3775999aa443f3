# 1806: A left table with equal members could not return under the jar that wrote it

Caused by the fix of bug 1742, and shown by the script `equal-members-bar-their-writer`.

## How it showed

A jar stored a sorted set with two members that were equal by their own `equals`. After a rollback, that very jar was refused.

## Cause

With no deployed version of the table to compare with, the check took every equal pair for a new one.

## Fix

A left table that can hold a set or a map of records has a note of the last jar that had it. That jar returns without this check.

## Test

`LookalikesTest.aLeftTableReturnsWithEqualMembersOnlyUnderItsLastJar` failed without the fix, and passes with it.

## Cost

One more row for each such left table, since cluster version 5.

## What is left

The timers and messages of a removed method have no such note.

## A table that 0.4.0 left

It has no note, and any jar that had run could take it back unchecked. Now every jar is checked. A jar that tells the members apart can still bring it back, so there is no flag.
`LookalikesTest.soWithNoSuchNoteEveryJarIsChecked` shows it.
