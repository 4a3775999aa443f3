# Bug 279: a client that kept reading a large reply slowly was closed as stalled

- **Found by** the tester of the clients (a model).
- **How it showed.** A client read an answer of 8.5 MB at 20 KB/s, with no pause. The node closed after 30 s, and the reply ended at 3.9 MB.
- **Cause.** A node sees a reply move only when the kernel asks for more, which it did once a third of its buffer of 4 MB was free.
- **Fix.** The kernel takes only about 256 KiB that it cannot send yet (`TCP_NOTSENT_LOWAT`), so it asks for more as the client reads.
- **Test.** `HttpServerTest.aClientThatTakesLessThanTheKernelCouldBufferHasNotStalled`, which failed without the fix. The script is `slow-reader-closed`.
- **What remains.** TCP shows a reader's progress in steps, so one that takes under about 10 KB a second may still look stalled. Where there is
  no epoll, nothing has changed.
- **Cost.** A large reply takes more writes, which was not measured. What a slow client has yet to take counts against the node's buffers for longer.
