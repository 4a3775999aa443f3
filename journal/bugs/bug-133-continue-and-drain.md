# Bug 133: a pipelined `Expect: 100-continue` hung, and a drain closed connections in use

- **Found by** the tester of the clients and HTTP (a model), on 0.2.0, in one run and from the code. Both were then shown by scripts.
- **How it showed.** A client that waited for `100 Continue` behind another request never got it. A stopping node cut off an upload that paused,
  and a pool of 50 connections that were used at ten a second.
- **Cause.** The invitation was sent only if no reply was owed when the head arrived. A drain took a request that was arriving for an idle
  connection, closed all after 4 s, and judged quiet lane by lane.
- **Fix.** The invitation follows the replies before it. A drain closes only connections with nothing arriving or owed, once no lane has had a
  request for 0.5 s, and goes on for up to 9 s.
- **Test.** `HttpServerTest.aPipelinedRequestIsToldToContinueOnceItsTurnComes` and `aDrainWaitsForARequestThatIsStillArriving`. Each failed without
  its fix, and so did the scripts `pipelined-continue-hangs` and `drain-cuts-upload`, which now pass.
- **What remains.** An idle connection can be closed just as its client reuses it. HTTP/1.1 has no way to warn of that.
- **Cost.** A node whose clients keep many connections may take 9 s to stop.
