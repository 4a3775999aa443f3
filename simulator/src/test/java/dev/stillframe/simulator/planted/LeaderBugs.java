package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in a leader's admission and pipeline. */
final class LeaderBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Pipeline: a block misses the writes of an unhashed one",
                            "updates/block/BlockRun.java",
                            "((Overlay) draft).over(base)",
                            "base"),
                    "PipelinedBlocksTest",
                    "aBlockSeesTheRowsAndReceiptsOfTheOneBefore"),
            ofAdmission(
                    "a trial samples only the oldest",
                    "propose/MethodLine",
                    "Collections.swap(onTrial, random.nextInt(onTrial.size()), onTrial.size() - 1);",
                    "onTrial.add(onTrial.removeFirst());",
                    "costlyUpdatesBehindCheaperOnesOfTheSameMethodAreRefusedAtOnce"),
            ofAdmission(
                    "all methods share one line",
                    "propose/MethodLine",
                    "update.method()",
                    "\"\"",
                    "aFloodOfOneMethodKeepsOutNoOtherAndWhatItLetsInIsPrompt"),
            ofAdmission(
                    "a lasting flood gets no quota",
                    "propose/Admission",
                    "(overQuota || swamped)",
                    "swamped",
                    "aFloodOfOneMethodKeepsOutNoOtherAndWhatItLetsInIsPrompt"),
            ofAdmission(
                    "an update that may have run is turned away",
                    "propose/CallJob",
                    "if (!mayHaveRun) { leading.replies().turnAway(ticket, refusal); } return !mayHaveRun;",
                    "leading.replies().turnAway(ticket, refusal); return true;",
                    "anHeirRefusesNoUpdateThatItsPredecessorRan"),
            ofAdmission(
                    "a refusal is forgotten",
                    "lead/Replies",
                    "refused.getValue().contains(attempt)",
                    "attempt == null",
                    "aCopyOfAnUpdateThatWasTurnedAwayIsRefusedToo"));

    private LeaderBugs() {}

    private static ScriptedBug ofAdmission(String name, String file, String right, String wrong, String scenario) {
        return new ScriptedBug(
                new PlantedBug("Admission: " + name, "updates/" + file + ".java", right, wrong),
                "AdmissionTest",
                scenario);
    }
}
