package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in the archive. */
final class ArchiveBugs {
    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "it never saves more often",
                    "updates/archive/Archiver",
                    "intervalMicros /= 2;",
                    "intervalMicros /= 1;",
                    "itSavesMoreOftenIfReplicasKeepLessThanASecond"),
            bug(
                    "a moment lacks its last blocks",
                    "updates/archive/BlockCursor",
                    "block.header().stamp() > frame",
                    "block.header().stamp() > frame - 100_000",
                    "eachMomentHoldsExactlyTheUpdatesOfItsFrame"),
            bug(
                    "a replay lacks receipts and messages",
                    "updates/archive/GroupReplay",
                    "block.internal().applyTo(state.rows());",
                    "block.internal().isEmpty();",
                    "eachMomentHoldsExactlyTheUpdatesOfItsFrame"),
            bug(
                    "blocks never come from the log",
                    "updates/archive/BlockSource",
                    "next >= raft.firstIndex() &&",
                    "next < 0 &&",
                    "eachMomentHoldsExactlyTheUpdatesOfItsFrame"),
            bug(
                    "an export overlooks what a borrower wrote",
                    "updates/archive/PastTables",
                    "return amendment == null ?",
                    "return loan == null || loan.borrower() >= 0 ?",
                    "eachMomentHoldsExactlyTheUpdatesOfItsFrame"),
            bug(
                    "changes stay with the first layout",
                    "updates/archive/PastTables",
                    "Deployment.mayChangeIn(block.changes())",
                    "false",
                    "eachMomentHoldsExactlyTheUpdatesOfItsFrame"),
            bug(
                    "changes come group by group",
                    "updates/archive/Replay",
                    "next.block().header().stamp()",
                    "next.group()",
                    "eachMomentHoldsExactlyTheUpdatesOfItsFrame"),
            bug(
                    "a time gets a later moment",
                    "updates/archive/Moment",
                    "savedMs <= timeMs &&",
                    "savedMs - 2_000 <= timeMs &&",
                    "aTimeHasAllThatWasAcknowledgedThreeSecondsBeforeAndNothingLater"),
            bug(
                    "a time gets a stale moment",
                    "updates/archive/Moment",
                    "askedMs + REACH_MS",
                    "askedMs + 10 * REACH_MS",
                    "aTimeHasAllThatWasAcknowledgedThreeSecondsBeforeAndNothingLater"),
            bug(
                    "a moment's frame is not fresh",
                    "runtime/frame/WholeFrame",
                    "frames.choose(token, true)",
                    "frames.choose(token, false)",
                    "aMomentHoldsWhatALateGroupHadAcknowledged"),
            bug(
                    "a question waits for ever",
                    "updates/archive/Sources",
                    "world.after(patienceMicros[kind],",
                    "world.after(1_000 * patienceMicros[kind],",
                    "itTurnsToOtherReplicasWhenItsOwnFallSilent"),
            bug(
                    "a series goes on through a forced election",
                    "updates/archive/BlockCursor",
                    "header.term() / Raft.TERMS_IN_ERA",
                    "0",
                    "aForcedElectionBeginsANewSeries"),
            bug(
                    "any cluster may use the folder",
                    "updates/archive/Archiver",
                    "cluster == null || cluster.equals(offering)",
                    "true",
                    "itLeavesAnotherClustersFolderAlone"),
            bug(
                    "files age by the clock",
                    "updates/archive/Retention",
                    "Math.clamp(Math.min(byClock, byStamps), 0, LONGEST_STEP_MS)",
                    "byClock",
                    "filesGoOnceTheyAreOldButNotWhenTheClockLeaps"),
            bug(
                    "a time that came twice gets the second",
                    "updates/archive/Archive",
                    "moments.get(index + 1).savedMs() < moments.get(index).savedMs()",
                    "false",
                    "aTimeThatTheClockShowedTwiceIsRefused"),
            bug(
                    "a piece's checksum is not checked",
                    "updates/archive/MomentFile",
                    "checksum(contents, contents.length) != piece.checksum()",
                    "false",
                    "anyMissingOrDamagedFileIsNamed"),
            bugOfFolder(
                    "histories stay in the order of their numbers",
                    "Archive",
                    "higher.frame() < lower.frame()",
                    "false",
                    "aStandbyThatWentOnFromAnOlderCopyIsTheLatest"),
            bugOfFolder(
                    "files go for a base that was not read",
                    "Retention",
                    "isSound.test(kept)",
                    "true",
                    "aBaseThatWasDamagedAfterItWasTakenTakesNoOlderOnesPlace"),
            bugOfFolder(
                    "files go that another history needs",
                    "Retention",
                    "first < 0 || cutsAnotherChain(archive, first, kept)",
                    "first < 0",
                    "anArchiveThatRanBesideAnotherKeepsAllThatItsYoungMomentsNeed"));

    private ArchiveBugs() {}

    private static ScriptedBug bugOfFolder(String name, String file, String right, String wrong, String scenario) {
        return new ScriptedBug(
                new PlantedBug("archive: " + name, "updates/archive/" + file + ".java", right, wrong),
                "ArchiveFolderTest",
                scenario);
    }

    private static ScriptedBug bug(String name, String file, String right, String wrong, String scenario) {
        return new ScriptedBug(
                new PlantedBug("archive: " + name, file + ".java", right, wrong), "ArchiveTest", scenario);
    }
}
