# Bug 262: readers that were cut off or frozen kept a client from the healthy voters

Found by the tester of the clients (a model).

## How it showed

With three readers cut off from a healthy group, or two frozen, calls of both clients failed after their whole 10 s. A voter answered
every direct call meanwhile.

## Cause

A retry took any reader whose penalty was over, and a penalty of 1 s is shorter than the attempt at the next reader. A refusal that came
only at the attempt's end counted as quick, so the penalty never grew.

## Fix

A call remembers the nodes that kept it for 500 ms in vain. It passes them over, and takes readers and other nodes in turn. Such a slow
refusal lets the penalty grow, as silence does.

## Test

`StillframeClientTest.anUpdateThatAReaderHasKeptGoesToAVoterAndNotToTheNextReader` and its twin in `client.test.ts`, both seen to fail
without the fix.

## Scripts

`cut-readers-trap-client` passes, also with `MODE=stop READERS=2` and with `CONTROL=1`.

## Cost

The retry of a slow read goes by way of a voter.
