# Bug 236: on a slow link, one large update stopped a follower for good

- **Found by** the tester of the clients (a model).
- **How it showed.** 8 MB of changes took 9 s to arrive, and every `next()` of both clients gave up after 5 s.
- **Cause.** An attempt's time ran while its answer was arriving, and an answer cannot end inside a block. A node likewise closed a connection that
  had not taken a whole reply in 30 s.
- **Fix.** Each part of an answer gives the attempt its time anew, up to a call's deadline, and with no end for a follower. A node counts its 30 s from
  the last bytes that the client took.
- **Test.** `SlowAnswerTest`, `slow.test.ts` and `HttpServerTest.aClientIsClosedOnlyOnceItHasTakenNothingOfAReplyForLong`. Each failed without its fix.
  `follower-stuck-on-slow-link` passes.
- **What remains.** A request must still be sent within an attempt's 5 s.
- **Cost.** A node that trickles its answer holds a call until the deadline.
