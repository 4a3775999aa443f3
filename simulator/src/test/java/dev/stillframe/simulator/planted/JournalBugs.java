package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in the one sync for all of a node's logs. */
final class JournalBugs {
    private static final String HANGS = "noConfirmedEntryIsLostIfPowerFailsWhileAFolderHangsOrAfterwards";
    private static final String CRASHES = "noConfirmedEntryIsLostAtAFullDiskAKillOrALossOfPower";

    static final List<ScriptedBug> ALL = List.of(
            bug("a file goes before its logs are synced", "LogRound", "overdue::syncAndNoteEnd", "() -> {}", CRASHES),
            bug("a spent mark is used again", "Journal", "log.spendMark();", "", HANGS),
            bug("a write that was left behind is not synced", "LogWrite", "segments.sync();", "", HANGS),
            bug(
                    "a round waits for a hung folder",
                    "SharedLogs",
                    "&& running.leaveBehind(visit)",
                    "&& now < 0",
                    "aFolderThatHangsHoldsUpNoOtherLogAndTheJournalStaysShort"),
            bug(
                    "a log is opened without the batches that it had gathered",
                    "Journal",
                    " && !relyingMarks.contains(mark.log())",
                    "",
                    "oneThatIsOpenedWhileOnlyTheJournalHasItsLastBatchesStartsBlank"),
            bug("a sync leaves out gathered batches", "Segments", "newest.sync();", "newest.size();", CRASHES),
            bug("a log is not marked", "Segments", "mark.write(disk);", "", CRASHES),
            bug("a replay mixes the logs", "JournalReplay", "each.log() == mark.log()", "true", CRASHES),
            bug(
                    "a lost journal is not noticed",
                    "Recovery",
                    "!JournalMark.isOn(disk)",
                    "true",
                    "aReplicaWhoseJournalIsLostStartsBlankAndStaysSo"),
            bug(
                    "a lost first file is not noticed",
                    "JournalReplay",
                    "rounds.getFirst().previousIndex() <=",
                    "0 <=",
                    "damageBeforeTheLastRoundLosesNothingUnnoticed"));

    private JournalBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong, String method) {
        return new ScriptedBug(
                new PlantedBug("Journal: " + name, "group/log/" + file + ".java", right, wrong),
                "dev.stillframe.core.group.log.JournalTest",
                method);
    }
}
