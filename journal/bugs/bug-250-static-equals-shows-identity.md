# Bug 250: `==` compared identities in a static method named `equals`

The tester of the clients (a model) gave the lead, and the developer who fixed it (a model) showed it.

## How it showed

With `static boolean equals(Object a, Object b) { return a == b; }`, one read with one argument answered `true` when a read
called it, and `false` when an update or a client did. It also found 100 equal to itself, but not 1,000.

## Cause

`JdkCalls` leaves `this == other` alone in `equals`, which would otherwise call itself. It knew that case by the method's name
and by local 0, which in a static method is the first parameter. Overloads such as `equals(Money other)` matched too.

## Fix

In such a method `==` compares values ([bug 260](bug-260-equals-shortcut-shows-identity.md) has the rule). The call is added after
metering, so the method's fixed price is that of 0.2.0. Static initializers [keep the old rule](../old-state.md#logs-of-commands).

## Test

`OverloadOfEqualsTest`, six of whose cases were seen to fail without the fix. Its price was taken without the fix.

## Scripts

`static-equals-shows-identity` failed before the fix. It passes, also with `CONTROL=1`.

## Cost

An old proof of an answer that
depended on identity there no longer verifies, nor does one that the comparison takes over its budget.
