# Bug 239: a flood of large updates ended a node with a small heap

- **Found by** the tester of the clients (a model).
- **How it showed.** 150 callers sent 1.9 MB each, in chunks, and a node with 128 MiB ran out of memory within 8 s. With a declared length it took longer.
  On larger heaps few updates were taken, and many connections were reset.
- **Cause.** The limit on running large bodies was checked only at a request's head, by its declared length. Chunks declare none, and any number of
  heads could pass together. Shedding then closed connections whose bodies were running, which freed nothing but let more in.
- **Fix.** The limit is also checked when a body grows large, and just before it runs. Shedding first takes what it can really free.
- **Test.** `HttpServerTest.soIsOneInChunksAndOneThatWasLetInBeforeTheyRan` and `aBodyThatIsArrivingIsShedBeforeOneThatIsRunning`. Each failed without
  the fix. `chunked-flood-ends-node` passed twice, and once with lengths throughout.
- **Cost.** Large bodies that arrive together are `overloaded` sooner.
