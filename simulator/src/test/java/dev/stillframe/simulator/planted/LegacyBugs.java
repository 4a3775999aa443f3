package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in opening what earlier releases stored. */
final class LegacyBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "A new group with no applications denies a service",
                            "group/catalog/Catalog.java",
                            "&& !founded &&",
                            "&& founded &&"),
                    "GrowingTest",
                    "anUnmarkedGroupWithNoApplicationsDeniesNoServiceEither"),
            new ScriptedBug(
                    new PlantedBug(
                            "Conversion: it ends after its first block",
                            "legacy/Conversion.java",
                            "if (advance(run))",
                            "if (advance(run) || steps.size() > 0)"),
                    "ConversionTest",
                    "theyMoveWithTheirShardAndOutlastARestore"),
            new ScriptedBug(
                    new PlantedBug(
                            "Conversion: keys lose the time that they had left",
                            "legacy/OldReceipts.java",
                            "true, origin.runningMicros())",
                            "true, Long.MIN_VALUE / 2)"),
                    "ConversionTest",
                    "theKeysThenExpireAndLeaveNothing"),
            new ScriptedBug(
                    new PlantedBug(
                            "Conversion: the old rows of keys still count",
                            "legacy/OldReceipts.java",
                            "run.releaseKeyBytes(bytes);",
                            ""),
                    "ConversionTest",
                    "theKeysThenExpireAndLeaveNothing"),
            new ScriptedBug(
                    new PlantedBug(
                            "Conversion: a removal that was given up never ends",
                            "legacy/OldRetirement.java",
                            "node.topology().epoch()",
                            "Long.MAX_VALUE"),
                    "ConversionTest",
                    "aRemovalThatWasGivenUpEndsWithItsEpoch"),
            new ScriptedBug(
                    new PlantedBug(
                            "Conversion: an old forced election loses the time of the upgrade",
                            "legacy/OldElection.java",
                            "&& !isRecent(term)",
                            "&& isRecent(term)"),
                    "ConversionTest",
                    "aGroupThatWentOnAfterAForcedElectionRejoinsWithNoTimeLost"),
            new ScriptedBug(
                    new PlantedBug(
                            "A row that was unreadable before keeps out a fix",
                            "updates/lead/StoredDataCheck.java",
                            "old == null || whyUnreadable(read, old) == null",
                            "reason != null"),
                    "OldRowsTest",
                    "itKeepsOutNoOtherVersion"));

    private LegacyBugs() {}
}
