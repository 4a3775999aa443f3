package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in the rows that a reader keeps over a restart. */
final class KeptRowsBugs {
    private static final String AWAY =
            "aReaderThatWasAwayForLongerThanTheWindowCopiesNothingAndIsReadyOnlyOnceItHasCaughtUp";

    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "any block of the next height confirms them",
                    "reads/feed/Resumption",
                    "next != null && Arrays.equals(next.previous(), kept.digest())",
                    "next != null",
                    "norIfTheNewOneHasPassedThem"),
            bug(
                    "a history that is lower is awaited for ever",
                    "reads/feed/Resumption",
                    " || sealingMicros > MOST_SEALING_MICROS",
                    "",
                    "aReaderSoonCopiesIfEveryVotersDiskHasGoneFarBack"),
            bug(
                    "refusals are not counted",
                    "reads/feed/Resumption",
                    "refusers.add(from) && ",
                    "",
                    "aFileThatIsOlderThanEveryLogIsGivenUpAtOnce"),
            bug(
                    "checksums are not compared",
                    "reads/kept/RowsFile",
                    "sum != head.getInt()",
                    "sum == 0",
                    "aDamagedFileGivesNoWrongRow"),
            bug(
                    "the blocks of a file are not replayed",
                    "reads/kept/Replay",
                    "rows.restore(block.changes());",
                    "",
                    "aKillAtAnyMomentLeavesFilesThatGiveRightAnswers"),
            bug(
                    "blocks pass an excerpt that awaits its pages",
                    "reads/kept/Contents",
                    "unwritten.subList(0, taken.size()).clear();",
                    "unwritten.sort(java.util.Comparator.comparing(each -> each instanceof Entry.Rows && !taken.contains(each)));"
                            + " unwritten.subList(0, taken.size()).clear();",
                    "blocksThatComeWhileRowsAreReadFromASlowDiskAreNotUndoneByThose"),
            bug(
                    "an excerpt leaves out the rows on disk",
                    "reads/store/Excerpt",
                    "byte[] page = pages.get(leaf.base());",
                    "byte[] page = null;",
                    "andSoItDoesIfMostRowsLieOnDisk"),
            bug(
                    "an erasure leaves the file alone",
                    "reads/kept/GroupFiles",
                    "current != null && Discards.changeIn(changes)",
                    "false",
                    "anErasedFieldLeavesTheFile"),
            bug(
                    "an emptied table is saved with its old keys",
                    "reads/kept/Saving",
                    "if (excerpt.hasRows())",
                    "if (true)",
                    "aDroppedTableLeavesNoKeyInTheFile"),
            bug(
                    "a file is never written anew",
                    "reads/kept/GroupFiles",
                    "else if (isDue(current))",
                    "else if (false)",
                    "aFileStaysWithinAFewTimesItsRowsHoweverOftenThoseChange"),
            bug(
                    "a reader is ready before they are confirmed",
                    "reads/feed/Feeds",
                    "boolean filled = !isResuming()",
                    "boolean filled = !kept.isRestoring()",
                    "aReaderIsNotReadyWhileAGroupThatIsUpHasYetToConfirmItsRows"),
            bug(
                    "a feed gets nothing from the log",
                    "reads/feed/FeedServer",
                    "return past.at(height);",
                    "return null;",
                    AWAY),
            bug(
                    "a feed ends at an election in the log",
                    "replica/LoggedBlocks",
                    "while (index < height)",
                    "while (index < 0)",
                    AWAY));

    private KeptRowsBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong, String method) {
        return new ScriptedBug(
                new PlantedBug("Kept rows: " + name, file + ".java", right, wrong), "KeptRowsTest", method);
    }
}
