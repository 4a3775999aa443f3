package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in compiled reads. Each makes an answer differ from the general engine's. */
final class CompiledBugs {
    static final List<ScriptedBug> ALL = List.of(
            inCluster(bug(
                    "a call enters a group of another release",
                    "CompiledRun",
                    "state.catalog().isQuarantined() || !groups.runs(group, placement, state)",
                    "!groups.runs(group, placement, state) && state.catalog().isQuarantined()")),
            new ScriptedBug(
                    bug(
                            "a missing row is taken for absent",
                            "CompiledRun",
                            "if (row == null) { throw giveUp(Fallback.MISSING_ROWS); }",
                            "if (row == null) { return Source.NO_ROW; }"),
                    "FeedTest",
                    "aTableThatOutgrowsTheStoreIsDroppedAndTheOthersStay"),
            inCluster(bug(
                    "a group counts as entered by an earlier read",
                    "CompiledRun",
                    "enteredIn[callee.group] != serial",
                    "enteredIn[callee.group] == 0")),
            onStore(bug(
                    "a row is found at the newest frame",
                    "CompiledRun",
                    "cursor.find(table, word, frame)",
                    "cursor.find(table, word, cursor.sealed(table.group()))")),
            new ScriptedBug(
                    new PlantedBug(
                            "Compiled: a handle outlives its hash index",
                            "reads/store/TableHandle.java",
                            "&& drops == dropsNow",
                            ""),
                    "dev.stillframe.core.reads.store.HashIndexTest",
                    "aHandleServesOnlyTheFramesOfAnIndexThatIsStillThere"),
            new ScriptedBug(
                    new PlantedBug(
                            "Compiled: a handle serves a frame that the feed has not brought",
                            "reads/store/TableHandle.java",
                            "frame <= lastFrame &&",
                            ""),
                    "dev.stillframe.core.reads.store.HashIndexTest",
                    "aHandleServesOnlyTheFramesOfAnIndexThatIsStillThere"),
            onStore(bug("a path may be one call too deep", "CompiledRun", "depth >= mostDepth", "depth > mostDepth")),
            onStore(bug(
                    "a call repeats one with another argument",
                    "FirstCall",
                    "Repeats.areSame(argument, otherArgument) &&",
                    "")),
            inCluster(bug(
                    "a group is entered whatever its release",
                    "TouchedGroups",
                    "|| !state.catalog().placements().contains(placement)",
                    "")),
            inCodec(
                    "FlatReaderTest",
                    "aValueIsReadAlikeByEitherVersionOfItsType",
                    "a field of another version ends a record",
                    "FlatShapeGenerator",
                    "code.ifICmp(GeneratorAdapter.NE, unusual);",
                    "code.ifICmp(GeneratorAdapter.GT, unusual);"),
            inCodec(
                    "FlatReaderTest",
                    "aValueIsReadAlikeByEitherVersionOfItsType",
                    "a string takes no heap",
                    "FlatShapeGenerator",
                    "add(heap, length);",
                    ""),
            inCodec(
                    "FlatReaderTest",
                    "bothStopAtTheSameDepth",
                    "a record may lie too deep",
                    "FlatShapeGenerator",
                    "code.push(level);",
                    "code.push(0);"),
            inCodec(
                    "PackingTest",
                    "aValueComesBackAsItsCodecWouldGiveItWhetherOrNotItIsPacked",
                    "a packed text loses its wide characters",
                    "Packing",
                    "exact ? 2L",
                    "exact || out.size() > 0 ? 2L"),
            inCodec(
                    "PlainJsonTest",
                    "anyTextGivesWhatTheParserMakesOfIt",
                    "a number may start with a zero",
                    "PlainJson",
                    "|| (text[start] == '0' && end - at > 1)",
                    ""),
            onStore(bug("every result is shared", "CompiledMethod", "method.result().isAlwaysShareable()", "true")),
            inCluster(bug(
                    "an index's calls get one another's arguments",
                    "Callee",
                    "calls.size())), true)",
                    "calls.size() / 2)), true)")),
            onStore(bug("a repeated call is free", "Spending", "sparedSteps += steps;", "")),
            onStore(bug("a log line is lost", "Callee", "throw run.giveUp(Fallback.FEATURE);", "")),
            onStore(bug(
                    "callers share a result's array",
                    "Callee",
                    "callee.result().isShareable() ? result : isolate(callee.result(), result)",
                    "result")),
            onStore(bug(
                    "a callee is told that it called itself",
                    "CompiledRun",
                    "stack.methodAt(depth - 2)",
                    "stack.methodAt(depth - 1)")),
            onStore(bug(
                    "an update's read of its own shard is not noted",
                    "CompiledRun",
                    "!hops.isEmpty() && shard.name()",
                    "hops.size() > 1 && shard.name()")));

    private CompiledBugs() {}

    private static PlantedBug bug(String name, String file, String right, String wrong) {
        return new PlantedBug("Compiled: " + name, "reads/chain/" + file + ".java", right, wrong);
    }

    private static ScriptedBug inCodec(
            String test, String method, String name, String file, String right, String wrong) {
        return new ScriptedBug(
                new PlantedBug("Compiled: " + name, "codec/" + file + ".java", right, wrong),
                "dev.stillframe.core.codec." + test,
                method);
    }

    static ScriptedBug inCluster(PlantedBug bug) {
        return new ScriptedBug(bug, "BothEnginesTest", "aReadIsAnsweredAlikeWithATraceAndWithout");
    }

    static ScriptedBug onStore(PlantedBug bug) {
        return new ScriptedBug(
                bug,
                "dev.stillframe.core.reads.chain.CompiledReadsTest",
                "resultsHeightsRefusalsAndBudgetsAreThoseOfTheGeneralEngine");
    }
}
