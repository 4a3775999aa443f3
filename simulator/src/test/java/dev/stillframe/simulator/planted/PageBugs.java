package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in the page files, their cache and their repair. */
final class PageBugs {
    private static final String FILES = "dev.stillframe.core.group.state.PageFilesTest";
    private static final String CACHE = "dev.stillframe.core.group.state.PageCacheTest";
    private static final String DAMAGE = "dev.stillframe.core.group.state.PageDamageTest";

    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: a restart forgets which files have erased values",
                            "group/state/PageFiles.java",
                            ".varint(condemnedBelow)",
                            ".varint(0)"),
                    FILES,
                    "aDiscardReplacesEveryFileOnceInLittleRoomAndThroughRestarts"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: each slice of a save moves the same pages",
                            "group/state/PageWriter.java",
                            "inner.keep(i, (Subtree) part);",
                            ""),
                    FILES,
                    "aSaveEndsEvenIfItMustMoveMoreThanASliceOutOfDeletedFiles"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: a replay keeps all that it changes",
                            "replica/Applier.java",
                            "checkpoints.spill(ledger.newestState(), appliedHeight);",
                            ""),
                    "LongReplayTest",
                    "pagesThatAReplayChangesAreEvictedBeforeAnyHeightIsCertified"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: a damaged replica keeps its entries from the others",
                            "group/consensus/RaftMember.java",
                            "abstaining ? self < voting() :",
                            "!abstaining &&"),
                    "DamagedPagesTest",
                    "oneWithTheLongestLogPassesThatOnFirst"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: the log grows without bound during a repair",
                            "group/consensus/Raft.java",
                            "member.full = on;",
                            ""),
                    "DamagedPagesTest",
                    "itsLogDoesNotFillTheHeapDuringASlowRepair"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: a checkpoint names pages that were not synced",
                            "group/state/PageFiles.java",
                            "open.file.sync();",
                            ""),
                    FILES,
                    "aPagedTreeEqualsOneInMemoryThroughCleaningAndCrashes"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: a checkpoint names a file whose name was not synced",
                            "group/state/PageFiles.java",
                            "disk.syncFolder();",
                            ""),
                    "dev.stillframe.core.group.checkpoint.CheckpointsTest",
                    "aCrashAtAnyStepLeavesTheOldCheckpointOrTheNew"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: files are deleted before the checkpoint is durable",
                            "group/checkpoint/StateFiles.java",
                            "pages.describe(writer, places);",
                            "pages.describe(writer, places); pages.saved(writer);"),
                    FILES,
                    "aPagedTreeEqualsOneInMemoryThroughCleaningAndCrashes"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: a checkpoint refers to a file that was cleaned",
                            "group/state/PageWriter.java",
                            "oldest >= files.firstNumber() && ",
                            ""),
                    FILES,
                    "aPagedTreeEqualsOneInMemoryThroughCleaningAndCrashes"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: a place forgets the older files below it",
                            "group/state/PageWriter.java",
                            "oldest = Math.min(oldest, below.span().oldestNumber());",
                            ""),
                    FILES,
                    "aPagedTreeEqualsOneInMemoryThroughCleaningAndCrashes"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: every checkpoint writes the whole state",
                            "group/state/PageWriter.java",
                            "(oldest >= goal || !cleaning)",
                            "!cleaning"),
                    FILES,
                    "aCheckpointAppendsOnlyWhatHasChanged"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: cleaning takes a file from under a snapshot",
                            "group/state/PageFile.java",
                            "file.closeWhenUnreachable();",
                            "file.truncate(0);"),
                    FILES,
                    "overwritesKeepTheFilesInProportionAndAnOldSnapshotWhole"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: cleaning falls behind the updates",
                            "group/state/PageWriter.java",
                            "MOVED_PER_NEW_BYTE * newBytes + freeMoveBytes",
                            "newBytes / 8"),
                    FILES,
                    "overwritesKeepTheFilesInProportionAndAnOldSnapshotWhole"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: cleaning does not yield",
                            "group/state/PageWriter.java",
                            "MOVED_PER_NEW_BYTE * newBytes + freeMoveBytes",
                            "Long.MAX_VALUE"),
                    FILES,
                    "deletedRowsGiveTheirRoomBackInSmallSteps"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: any thread waits for the disk",
                            "group/state/Pageable.java",
                            "!DiskWaits.areAllowed()",
                            "false"),
                    CACHE,
                    "aThreadThatMayNotWaitMissesAndReadsNothing"),
            new ScriptedBug(
                    new PlantedBug("Pages: a held page is evicted", "group/state/Pageable.java", "holds == 0 && ", ""),
                    CACHE,
                    "whatAMissLoadsStaysUntilItIsReleased"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: a page is evicted before it is written",
                            "group/state/Pageable.java",
                            "holds == 0 && isWritten()",
                            "holds == 0"),
                    FILES,
                    "aPagedTreeEqualsOneInMemoryThroughCleaningAndCrashes"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: a resident row outlives its delete",
                            "group/state/Draft.java",
                            "resident.delete(key);",
                            ""),
                    CACHE,
                    "residentRowsNeverMissEvenInADeferredSnapshot"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: an old snapshot keeps its pages in memory",
                            "group/state/PageCache.java",
                            "page.counted || !hasPagesOnDisk || page.evict()",
                            "true"),
                    CACHE,
                    "neitherALongScanNorAnOldSnapshotKeepsMuchMoreThanTheBudget"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: a page is not checked against its parent's hash",
                            "group/state/PageRecord.java",
                            "!copy.hasHashOf(wanted) || ",
                            ""),
                    DAMAGE,
                    "aSoundPageOfAnotherTreeIsDamageToo"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: a copy sends what the replica has",
                            "group/state/SharedPast.java",
                            "place.height() <= height",
                            "false"),
                    DAMAGE,
                    "aReplicaThatReturnsCopiesOnlyWhatDiffers"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pages: a copy leaves out damaged pages",
                            "group/state/SharedPast.java",
                            "damaged.stream().noneMatch(keys::overlaps)",
                            "true"),
                    DAMAGE,
                    "damagedPagesAreCopiedFromAPeerAndTheRestAreKept"));

    private PageBugs() {}
}
