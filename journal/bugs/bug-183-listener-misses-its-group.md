# Bug 183: a reader went on missing the one group that it could reach

- **Found by** `FallbackBudgetTest`, after a change that only shifted its random numbers.
- **How it showed.** Cut off from four groups of five, a reader let reads wait for up to a second, and then refused them. It took one seed
  in eight, also before that change. It was not shown on real processes.
- **Cause.** When its leader did not answer, a node picked another group at random, each 125 ms, until its frames were too old.
- **Fix.** It tries the groups in turn. None of 30 seeds then failed.
- **Test.** That test's `p11AReaderThatTrailsSaysSoAndRefusesAtOnceWhatItWouldHaveToFetch`, unchanged, which failed without the fix. Its
  neighbour, `p11AVoterStandsInForReadersWithinABudgetAndFollowsFewGroups`, was a wrong test: it allows 100 ms, a silent reader is waited for
  120 ms, and the simulator reports a closed link only by chance. It now reports it, with the same limits, and held on 30 seeds.
- **Cost.** None.
