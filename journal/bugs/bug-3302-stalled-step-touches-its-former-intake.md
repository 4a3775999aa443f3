# 3302: a stalled read could touch its former intake, and one failed task dropped others

**Found by** a tester of the server's threads (a model), by reading. Neither showed on real nodes.

**Cause.** A read that answered was sampled from inside its step, where a lane cannot know that it has been relieved. So a stalled thread could add to the intake's letters beside the new thread, which could lose a relayed read's answer or end the node.
Apart from that, the reads that one lane passed to another ran as one task, so an exception in one left the rest unanswered.

**Fix.** The sample waits until the step is over, as the outcome does, and `Intake.toReplica` refuses a letter during a step, in production. Each passed read is a task of its own, with one wake-up for all.

**Tests.** With that check and without the fix, `StalledReadsTest` fails. `ParcelsTest` plants the exception.

**Cost.** One more node of a queue for each read that is passed between lanes, and for its answer.
