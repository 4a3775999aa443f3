# Six seeds that failed P8

Of 20,000 seeds from 9,500,000, six failed the simulator's rule for P8 just before 0.3.0. A seed replays only on the code that failed it, so that it passes today proves nothing.
Each was therefore traced on 0.3.0, and its kind was written as a scenario for today's code. Each new fix was also put into 0.3.0, where the seed was run again.

| Seed | Cause | Fix | On 0.3.0 with the fix | Scenario |
|--:|---|---|---|---|
| 9500823 | [Bug 571](bugs/bug-571-ready-before-disk-says-so.md) | See there | Not run | See there |
| 9502873 | A reader kept a proof that it could not have signed | That of [bug 901](bugs/bug-901-reader-keeps-a-slow-proof.md) | Not run | `FaultyReaderTest.oneThatHearsItsLeaderAndTooFewOthersGivesARelayedProofBack` |
| 9503435, 9504382 | A slow replica held back small updates | [Below](#a-replica-that-trails) | Both pass | `TrailingReplicaTest` |
| 9506314 | Slow reads' lost deposits shut out quick ones | [Bug 903](bugs/bug-903-lost-deposits-shut-out-quick-reads.md) | Passes | `FallbackBudgetTest` |
| 9516166 | The checker demanded more than P8 | [Below](#the-end-of-a-move) | Passes | `CheckerTest.theTargetOfAMove…` |

`AvailabilityBugs` plants the second, third and fourth again, and each is caught by its scenario.

## A replica that trails

A leader slows its updates while a replica copies the state, so that the copy ends before the kept log outgrows its room. It went on doing so until the replica had caught up with that log.
In these seeds the replica had its state within 0.3 s, but a slow processor or disk kept it from gaining on the log. The group then refused nearly all updates, however small, for the sake of a minority.

| Option | |
|---|---|
| Charge a small update only its bytes in the log, and not the 4 KiB that stand for copied pages | By the rates in 9503435, that would put the refusals off by under 2 s |
| Hold nothing back once the state is copied | Large writes could then outrun every replica that has just copied, which was [bug 73](bugs/bug-073-copy-never-catches-up.md) |
| **Once the state is copied, hold back only updates that write over 2 KiB** | Kept |

The price is that a replica which cannot keep up with small updates alone falls behind, and copies again. It would have done so as soon as they were no longer held back.

## The end of a move

The source of a move logs that it has let go, and then tells the target, which takes updates only from then on. In 9516166 the source lost its majority between those two steps.
The promises say that this holds up the shard's updates. The checker, however, took the stamp of the source's block for the end of the move.

No log shows when the target was told. So for an update of a moved shard, the checker now counts the source until the target has run one. It still demands reads at once, and updates whenever both groups are calm.
The target cannot safely go on alone: until it hears from the source, it does not know that the source has stopped answering reads of the old rows.
