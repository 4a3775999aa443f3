# Bug 109: replies were lost after a half-close, for large relayed answers, and at SIGTERM

- **Found by** the tester of the clients and HTTP (a model), and the stop by the tester of consensus and disks (a model), on 0.2.0.
- **How it showed.** A TLS client got 14 of 50 pipelined replies. A voter closed the connection on a reader's 29 MB answer. With no majority,
  a stopping node took an update, dropped it, and exited after 10.3 s.
- **Cause.** The node closed the socket once the kernel had the last reply, so the client's `close_notify` drew a reset. Nothing compared a
  relayed answer with this node's limit, and a reply that alone overfilled the buffers was shed with its connection. A drain had no end but the
  halt at 10 s.
- **Fix.** Whenever the node ends a connection after a reply, it ends only its own side, and discards input for up to 30 s
  (`HttpConnection.linger`). A relayed answer over the node's limit is `over_budget`, and any reply that the buffers could not hold becomes
  `overloaded`, or `outcome_unknown` if the call may have changed something. At 9 s a drain answers whatever is open in the same way, with
  `unavailable`, and the halt comes at 9.4 s.
- **Test.** `RelayedAnswerTest`, and in `HttpServerTest` `whatAClientSendsAfterItsLastRequestDestroysNoReply`,
  `aReplyThatNoRoomHoldsIsAFailureAndTheConnectionLives` and `aDrainThatRunsOutOfTimeAnswersWhatIsOpen`. Each failed without its fix.
  `tls-half-close-loses-replies`, `relayed-answer-closes-connection` and `sigterm-drops-calls` pass.
- **Cost.** A client that never closes its side holds a connection for 30 s more, unless a new one needs the place.
