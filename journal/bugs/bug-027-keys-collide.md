# Bug 27: both clients turned distinct idempotency keys into one

- **Found by** the tester of the clients and HTTP (a model), on 0.2.0.
- **How it showed.** With the keys `josé` and `jos%C3%A9`, the second update got the first reply and never ran. In Java 6 were
  acknowledged, and 3 ran.
- **Cause.** The clients percent-encoded what a header cannot hold, but left `%` alone, so the encoding was not one to one. Java also wrote
  `%3F` for any lone surrogate.
- **Fix.** A `%` before two upper-case hexadecimal digits is escaped too, and half a surrogate pair is refused. Any other `%` stays, so
  that as few keys as possible change. The same mistake elsewhere: `call` refuses a key with a space at either end, which HTTP trims, and the
  forwarder of the example sites refuses a header that is not ASCII instead of escaping it.
- **Test.** `StillframeClientTest.aKeyThatIsSpeltLikeAnothersEscapesStaysDifferent` and its like in `client.test.ts`, `CallCommandTest` and
  `ForwarderTest`. Each failed without the fix. The script is `idempotency-keys-collide`.
- **Cost.** A key that looks like an escape is sent differently from 0.2.0, so an update in doubt under one must be settled before the
  client is upgraded.
