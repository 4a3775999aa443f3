# Bug 372: a node ended an upload that the clients allow for

Found by the tester of the clients (a model). The fix of bug 350 left it.

## How it showed

An update of 400 KB over a link of 20 KB/s ended in 408 through both clients, and as `outcome_unknown`, whatever its deadline.

## Cause

A node asked for 64 KiB/s, and the clients allow for 8 KB/s.

## Fix

A node asks for 8 KB/s. Time is not what protects other clients: the largest holder of buffers is shed when they are full, only bodies that have arrived keep
others out, and a full node closes its quietest connection, even in an upload.

## Test

`HttpServerTest.anUploadHasAsLongAsTheClientsAllowForItAndNoLonger`, seen to fail without the fix.

## Scripts

`node-ends-slow-upload` passes, also with `CONTROL=1`.

## Cost

An upload that stalls after 1 MB keeps its buffer for 135 s, not 25 s, if nobody needs the room.
