# Bug 260: `a == b || X` compared identities in a method named `equals`

Found by the tester of the last fixes (a model).

## How it showed

With `static boolean equals(Object a, Object b) { return a == b || "*".equals(b); }`, one read answered `true` to another read, and
`false` to an update or a client.

## Cause

The fix of bug 252 took every `==` of that shape for a shortcut that cannot change the answer, and left it alone. A record's own
`equals(Object)` was left alone too, so one that is only `this == other` told a shared value from a copy.

## Fix

The shapes are gone. Each `==` that 0.2.0 leaves alone now asks whether one value could be a copy of the other (`Likeness`): the same
record with `==` fields, or read-only collections with `==` items in the same order. Objects that can change are never copied, and
are compared as they are everywhere. It calls no `equals` of the service, so it cannot recur. It looks at a record's plain fields
first, stops at the first difference, and takes no stack, so a shortcut stays cheap.

Static initializers keep the `==` of 0.2.0. They see nothing that the platform shares or copies, so each node makes the same constants.
The new rule there would give a running jar other constants than a replica of 0.2.0 has, and no cluster version could hold that back,
since a jar is initialized once.

## Test

`OverloadOfEqualsTest`, whose cases with `Wild` and `Token` were seen to fail without the fix. Others hold rings, chains of 5,000 and
400 large orders in pairs to their budgets.

## Scripts

`equals-shortcut-shows-identity` passes, and so do those of bugs 250, 252 and 254, also with `CONTROL=1`.

## Cost

A hand-written `equals` with the shortcut pays a step for each equal field, and for all of two large copies. A record whose `equals` is
only `this == other` now equals its copy, as Java's contract for records demands.
