# A surge on a quiet cluster

## The problem

`surge.toml` gives a quiet cluster a hundred times its load at once, and then a rush of updates. P11 allows 3 bad seconds. There were 6 to 11.

These are cores in each second of 0.6.0's jump, from `schedstat`, on 24 cores with 12 groups of 7. *Traps* are the JVM's deoptimisations, each of which throws compiled code away.

| Second | Pages good | Readers' lanes | Their compilers | Their traps | Voters | Their compilers | The generator | Its compilers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 100% | 0.3 | 0.1 | 1 | 1.6 | 0.1 | 0.3 | 0 |
| 1 | 8% | 3.7 | 5.7 | 354 | 2.5 | 1.0 | 5.9 | 2.7 |
| 2 | 19% | 5.8 | 4.7 | 46 | 3.8 | 2.4 | 4.8 | 0.4 |
| 4 | 75% | 4.8 | 4.0 | 25 | 5.1 | 2.0 | 4.8 | 0.1 |
| 6 | 96% | 6.3 | 2.4 | 22 | 4.9 | 0.8 | 5.1 | 0 |
| 13 | 100% | 6.6 | 0.1 | 2 | 3.3 | 0.1 | 6.6 | 0 |

The readers compiled for 26 s in all, while their lanes ran code that counts its branches. They had been idle for over a minute, with a sample of real reads at hand.

## What changed

| Change | By itself |
|---|---|
| A reader in steady, light use [rehearses a crowd](../core/READERS.md#warming-a-quiet-reader), once for each set of releases | Bad seconds fell from 11 and 6 to 2 and 2, with the next row. It costs each reader 15 to 25 s on about three cores |
| The generator writes its frames of HTTP/2 into one buffer | 8.2 to 6.2 cores at 138,000 calls a second, and 4.5 to 3.5 at 84,000 |
| The generator's compiler leaves out no branch | Its compiling in the jump's second fell from 2.0 cores to 1.0, at the same cost for a call. One run |
| Rehearsals feign late feeds, and a quiet one also refusals and lost connections | In the first 2 s of a smaller surge, no method of the application was discarded. Before, up to seven were, and the engine's with them |

## The options

| Option | Why, or why not |
|---|---|
| Rehearse on the lanes that serve, as at a start | Cold reads take a millisecond, so clients would wait behind them. It would also spoil their kept results, the metrics and the services' logs. Not built |
| **Two more lanes, with a context of their own** | The JVM's profiles belong to code, so all lanes gain |
| Rehearse before a new reader is ready | A new cluster has no sample, and a quiet one would wait for a surge that may never come |
| A low priority in place of counting idle cores | It does nothing under a container's quota, and leaves out the compilers |
