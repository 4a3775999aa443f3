package dev.stillframe.simulator.planted;

import static dev.stillframe.simulator.planted.CompiledBugs.inCluster;
import static dev.stillframe.simulator.planted.CompiledBugs.onStore;

import java.util.List;

/** The scripted bugs in the reuse of results. Each reuses what is stale, or lets a caller tell that a call has not run. */
final class ReuseBugs {
    static final List<ScriptedBug> ALL = List.of(
            inCluster(bug(
                    "the feed raises no stamp", "store/GroupRows", "store.stamps().raise(key, length, stamp);", "")),
            inCluster(bug("a result outlives its release", "reuse/Reuse", "++scopesMade", "scopesMade")),
            inCluster(bug(
                    "a reused call enters no group",
                    "chain/Reuser",
                    "run.enterForReused(ChangeStamps.groupOf(KeptResult.mark(kept, i)));",
                    "")),
            onStore(bug(
                    "a row's own stamp is ignored",
                    "store/ChangeStamps",
                    "&& parts[grainAndPart & partMask] <= frame",
                    "")),
            onStore(bug(
                    "a new grain vouches for the past",
                    "store/ChangeStamps",
                    "tables[table + STAMPED_AFTER] <= frame &&",
                    "")),
            onStore(bug(
                    "a result is reused at a frame before its rows",
                    "reuse/Freshness",
                    "Math.min(readAt, frame)",
                    "readAt")),
            onStore(bug("a result outlives a gap in the feed", "store/GroupRows", "store.stamps().stop(number);", "")),
            onStore(bug(
                    "a row that was found by its word is not noted",
                    "chain/CompiledRun",
                    "recording.addRow(table, word);",
                    "")),
            onStore(bug(
                    "a result is taken for that of another text",
                    "reuse/CallKey",
                    ".i64(prefix | formBits).raw(json);",
                    ".i64(prefix | formBits).raw(json, 0, 1);")),
            onStore(bug(
                    "a result is kept under the key of its callee",
                    "chain/Reuser",
                    "key.set(callee.resultPrefix, argument); KeptResult",
                    "KeptResult")),
            onStore(bug(
                    "a result from before a gap holds once the group is followed again",
                    "reuse/Freshness",
                    "stopsThen == stops ||",
                    "stopsThen <= stops ||")),
            onStore(bug("a scan is not noted", "chain/CompiledRun", "recording.addRange(group, range);", "")),
            onStore(bug(
                    "a caller lacks the rows of a reused callee",
                    "chain/Reuser",
                    "dependencies.add(KeptResult.mark(kept, i));",
                    "dependencies.addGroup(ChangeStamps.groupOf(KeptResult.mark(kept, i)));")),
            onStore(bug(
                    "a caller lacks the rows of a repeated callee",
                    "chain/MethodTemplate",
                    "&& first.number() > run.callsBeforeRecord",
                    "")),
            onStore(bug(
                    "a result that knows its caller is kept", "chain/CompiledRun", "recording.spoilForReuse();", "")),
            onStore(bug(
                    "a result that knows the time is kept",
                    "reuse/Dependencies",
                    "key.size())); } else { spoil(); }",
                    "key.size())); }")),
            onStore(bug(
                    "a reused call's callees are not counted", "chain/Spending", "callsLeft -= charges.calls();", "")),
            onStore(bug("a reused call may lie too deep", "chain/CompiledRun", "depth + levels < mostDepth &&", "")),
            onStore(bug(
                    "an update reuses a read of its own shard",
                    "chain/Reuser",
                    "updatingGroup = updating;",
                    "updatingGroup = Topology.NO_GROUP;")),
            onStore(bug(
                    "a constructor alters a result again", "reuse/Form", "&& !program.mayAlter(method.result())", "")),
            inCase(
                    "aResultThatWouldCloseACycleIsNotReused",
                    bug(
                            "a reused call may close a cycle",
                            "chain/CompiledRun",
                            "&& (methods == 0 || (methods & stack.methodsAbove(depth)) == 0)",
                            "")),
            inCase(
                    "aResultFromLentStateIsNotKeptSinceTheFeedHasNotStampedIt",
                    bug(
                            "a result from lent state is kept",
                            "chain/Reuser",
                            "source.lentLookups() != lent",
                            "source.lentLookups() < lent")),
            inCase(
                    "aCallByKeyIsRefusedWhatACallByNumberWasLetOff",
                    bug("a call by key has the result of one by number", "chain/Reusable", "(byNumber ? 1 : 0)", "0")),
            inCase(
                    "aSearchThatCouldNotBePaidForIsRefusedThoughItWasKept",
                    bug(
                            "a reused search needs no steps to spare",
                            "chain/Spending",
                            "meter.mostAsked = Math.max(meter.mostAsked, charges.mostAsked());",
                            "")),
            new ScriptedBug(
                    bug(
                            "a result holds at a frame that the feed has not brought",
                            "reuse/Freshness",
                            "cursor.heightAt(group, frame) >= 0",
                            "cursor.sealed(group) >= 0"),
                    "dev.stillframe.core.reads.reuse.DependenciesTest",
                    "nothingHoldsAtAFrameThatTheStoreHasNotReached"),
            new ScriptedBug(
                    bug(
                            "a slot leads into a segment that was filled again",
                            "store/ResultRing",
                            "&& (char) (slot >>> LAP_SHIFT) == (char) lap",
                            ""),
                    "dev.stillframe.core.reads.store.ResultRingTest",
                    "theNewestEntriesPushOutTheOldest"));

    private ReuseBugs() {}

    private static PlantedBug bug(String name, String file, String right, String wrong) {
        return new PlantedBug("Reuse: " + name, "reads/" + file + ".java", right, wrong);
    }

    private static ScriptedBug inCase(String test, PlantedBug bug) {
        return new ScriptedBug(bug, "dev.stillframe.core.reads.chain.ReuserTest", test);
    }
}
