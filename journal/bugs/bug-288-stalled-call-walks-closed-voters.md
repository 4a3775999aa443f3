# Bug 288: a call that a reader had stalled tried only voters from then on

Found by the tester of the fixes to the operator's tools (a model). The fix of bug 262 caused it.

## How it showed

A firewall kept clients from the voters, and one of two readers froze. The update that met it failed after its 10 s.

## Cause

The kinds of node took turns only after slow failures, and the voters failed at once.

## Fix

Once any node has stalled a call, the kinds take turns after every failure.

## Test

`StillframeClientTest.andBackToAReaderIfThatVoterIsOfNoUse` and its twin in `client.test.ts`, both seen to fail without the fix.

## Scripts

`stalled-call-walks-closed-voters` and `cut-readers-trap-client` pass, also with `CONTROL=1`.

## Cost

None.
