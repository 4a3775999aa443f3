package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in backfills, and in longs that were ints. */
final class ChangeBugs {
    private static final String VISITED = "across/backfill/VisitedRows.java";
    private static final String RUN = "updates/block/BackfillRun.java";

    static final List<ScriptedBug> ALL = List.of(
            backfill(
                    "forgets its place in a resharding",
                    "across/reshard/Participant.java",
                    "VisitedRows.bequeath(state, plan.service(), before, plan.shards());",
                    "{};",
                    "itGoesOnThroughSplitsMovesAndMerges"),
            backfill(
                    "forgets its place in a move",
                    "across/move/ShardRows.java",
                    "ShardState.in(kind) != null",
                    "ShardState.in(kind) != null && kind != PlatformRow.BACKFILLS",
                    "itGoesOnThroughSplitsMovesAndMerges"),
            backfill(
                    "visits a merged shard's rows again",
                    RUN,
                    "if (hash.isPresent() &&",
                    "if (hash == null &&",
                    "itGoesOnThroughSplitsMovesAndMerges"),
            backfill(
                    "goes on from the furthest of merged shards",
                    VISITED,
                    ".min(Arrays::compareUnsigned)",
                    ".max(Arrays::compareUnsigned)",
                    "itGoesOnThroughSplitsMovesAndMerges"),
            backfill(
                    "merges two passes",
                    VISITED,
                    "if (pass != other.pass)",
                    "if (pass < 0)",
                    "aRestartThatReachedOneShardHoldsForAllAndAnOlderStepDoesNothing"),
            backfill(
                    "goes on past a row that has failed",
                    RUN,
                    "throw new Refusal(failure);",
                    "",
                    "itStopsAtARowThatFailsAndGoesOnFromThereUnderTheFix"),
            backfill(
                    "is given a row as it was before its step",
                    RUN,
                    "transaction.writtenKeys().contains(row.key())",
                    "row == null",
                    "itMayBeAtomicAndSeesWhatItsEarlierRowsWrote"),
            backfill(
                    "reads its shard as it was before its step",
                    RUN,
                    "method.readsOwnService() ? 1 :",
                    "",
                    "itsReadsOfItsOwnShardSeeWhatItsEarlierRowsWrote"),
            widening(
                    "is builder short",
                    "codec/IntegerCodec.java",
                    "throw new UnknownNameException(number + \" is out of range for \" + kind);",
                    "",
                    "aLargeNumberWaitsForItsReceiversGroup"),
            widening(
                    "is not looked for in a rollback",
                    "codec/IntegerCodec.java",
                    "written.width > width",
                    "written.width < 0",
                    "aRollbackIsTakenOnlyWhileEveryNumberFits"),
            widening(
                    "is not looked for in keys",
                    "codec/NumberKey.java",
                    "integer.compare(writer.value, path, comparison);",
                    "",
                    "soForKeys"));

    private ChangeBugs() {}

    private static ScriptedBug backfill(String name, String file, String right, String wrong, String method) {
        return new ScriptedBug(new PlantedBug("a backfill " + name, file, right, wrong), "BackfillTest", method);
    }

    private static ScriptedBug widening(String name, String file, String right, String wrong, String method) {
        return new ScriptedBug(new PlantedBug("a large long " + name, file, right, wrong), "WidenedIntsTest", method);
    }
}
