# Bug 132: a node that once had no thread never dialled a host again

- **Found by** a tester (a model) who read the code of 0.2.0. It was then shown on real processes.
- **How it showed.** A reader was at its limit of threads for 3 s while its voter restarted, and did not become ready again.
- **Cause.** `Addresses` marks a host as being looked up, and then starts the look-up. If that threw, the mark stayed. Also, with no descriptor for a
  socket, Netty calls the dial's listener on a thread of its own, which then changed the links' state. That part did no visible harm in one run.
- **Fix.** A look-up that gets no thread ends as one that found nothing, so the last address is used. A dial that has failed at once is handled on
  the links' thread.
- **Test.** `LinksTest.aPeerIsDialledAgainAfterALookUpGotNoThread` failed without the fix, and so did the script `no-thread-stops-dialling`, which
  now passes. The listener's thread has no test.
- **Cost.** None.
