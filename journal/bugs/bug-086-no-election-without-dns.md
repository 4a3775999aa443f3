# Bug 86: no leader was elected while names did not resolve

Found by the tester of public reports about other systems (a model).

## How it showed

The leader stopped while the name server was out. The two other replicas could reach each other, and elected nobody.

## Cause

Followers close their idle link, and each dial looked the name up anew and gave up if that failed.

## Fix

`Addresses` keeps each host's last address, and uses it if a look-up fails or takes over 50 ms. A node looks its siblings up before it
needs them. A host has one look-up at a time, so one that hangs takes only one thread.

## Test

`LinksTest.aSiblingIsDialledAtItsLastAddressWhileLookUpsHang`, which was seen to fail without the fix.

## Scripts

`no-election-without-dns` passes, also with `CONTROL=1`.

## Cost

With a slow name server, the first dial after a host has changed its address goes to the old one.
