# Bug 900: a restarted shared node waited seconds for a jar that its own replica had

Found by the simulator, in the partitioned cluster of seed 200,301. No release had it.

## How it showed

Three of four shared nodes lost power. One group came back and another did not. Over a second later, a node still refused the calls of the group that
served, with "no replica of g0 that can be reached has sealed the frame" or "as far as it knows no service named cell-1 is deployed".

## Cause

A shared node takes calls with code that it borrows from replicas. It had asked for the jars while those were still recovering, and so silent. A jar may be
16 MiB, so each further try waits twice as long, up to 3.2 s. Without code it could not tell which group a service is in, and asked the first group, which was down.
The rations for offers and repeated fetches were suspected, but had no part in it.

## Fix

While it lacks code, `BorrowedCode` asks each of the node's own replicas for the deployment every 100 ms, and asks the first that answers for the jars.
None of that uses the network. To shorten the waits instead would have sent large jars again and again over slow links.
A reader apart has no replicas of its own, and may still wait those 3.2 s before it is ready.

## Test

`BorrowedCodeTest`, which failed before.
