# Bug 383: `force-election` forced another group, whose node had taken over an address

Found by the tester of the fixes to commands (a model). It is a gap in the fix of bug 368.

## How it showed

With an old `cluster.toml`, `force-election g0-r1` reached a replica of g1, which was waiting for a peer. g1 lost its latest updates.

## Cause

The command went to the address, whoever answered there.

## Fix

It is refused if another node's status comes from that address.

## Test

`AdminClientTest.aNodeIsDownIfAnotherAnswersAtItsAddress`, whose second assertion was seen to fail without the fix.

## Scripts

`force-election-reaches-other-group`.

## Cost

None.
