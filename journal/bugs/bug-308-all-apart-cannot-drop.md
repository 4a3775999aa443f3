# Bug 308: when every group was apart, the `drop` that `status` asked for was refused

Found by the tester of the operator's tools (a model). It is a gap in the fix of bug 258.

## How it showed

After forced elections in all groups, `drop` said that no node was ready.

## Cause

Unlike `deploy`, it took only a ready node.

## Fix

It also takes a leader whose group is apart.

## Test

The `drop` in `GroupsApartTest`, seen to fail without the fix.

## Scripts

`all-apart-cannot-drop` passes, and with `CONTROL=1`.

## Cost

None.
