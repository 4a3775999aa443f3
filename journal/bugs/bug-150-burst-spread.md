# Bug 150: one reader took over 70% of a burst, and a seeded test was unsteady

- **Found by** CI.
- **How it showed.** `ReadRoutesTest` failed in some JVMs, with 29 of 100 reads on one of two readers where it wants 30 to 70.
- **Cause.** Two causes. The test warmed its readers in the order of a `Set.of`, which differs between JVMs. And one of the two orders met
  a real unevenness. The burst left in batches of 1, 66 and 33. The preferred reader has a head start of 8, so it got 37 of the 66. It
  answered first, and the last batch left with that answer, while the other's answers were on their way, so it got all 33 as well.
- **Fix.** The head start exists to save a batch, so it ends once the other reader gets a batch in the same turn anyway. Over 100 seeds in
  both orders, 4 of 200 bursts were out of the range before, and none after (31 to 65). The test plays both orders on eight seeds, with the
  same range.
- **Test.** That test, whose seed 1 failed without the fix in the order 10, 9. To look for the same mistake, the tests of the simulator and
  the test kit were run three times in new JVMs, with a hash of the times of all scheduled events. All 889 simulated clusters had the same
  hash in all three runs.
- **Cost.** None measured.
