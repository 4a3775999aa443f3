# 3250: a node whose machine was starved of CPU kept its leads

**Found by** a model, in [a large run](../large-run.md#the-second-large-run) of 0.6.0.

**How it showed.** The threads of one machine got 2.3 of its six cores. Its nodes kept their leads for 30 s, which cost 15 s of most pages.

**Cause.** Shedding knew only how long the thread's turns took. It could not tell a thread with too much work, whose last lead must stay, from one with too few cores. And starved compilers look busy, which made it wait.

**Fix.** `LeadShedding` also reads the thread's processor time. If a saturated thread gets under 40% of a core for 3 s, all leads go to the next in line. That node and the reproducer must be under 40% busy, so nothing moves where all are short of cores.

**Test.** `BusyLeadsTest.aNodeThatIsStarvedOfCoresHandsAllItsLeadsToTheNext`, and `noLeadMovesWhileEveryNodeWaitsForCores`.

**Cost.** A thread that gets between 40 and 90% of a core now sheds nothing. Separate nodes have no such rule.
