# Bug 740: a second jar with large constants was refused, though it fitted

## Cause

The fix of [bug 406](bug-406-deployment-with-constants-ends-node.md) bounded a new jar's initializers by the heap that was left. It counted both that jar and the running one
as budgets do, at two bytes a character. The JVM keeps Latin-1 text in one, so 29 MB of constants counted as 58 on each side.

## Fix

`NarrowText` notes what initializers are charged for and do not take. That much is added to their room, and left out of what a loaded release counts for.
The fixed budget of 64 MiB still counts two bytes, so every node accepts the same jars.

## Test

`LargeConstantsTest`, and the scripts `rollback-loads-too-many-jars` and `deployment-with-constants-ends-leader`.

## Cost

Initializers that build any text with a wider character are counted at two bytes throughout, since one such character widens all that it is joined to.
