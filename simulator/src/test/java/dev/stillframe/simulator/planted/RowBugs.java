package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in rows that expire, lie on disk or find no room. */
final class RowBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Cold state: the status guesses at it",
                            "replica/Census.java",
                            "if (!state.hasPagesOnDisk())",
                            "if (node.now() >= 0)"),
                    "LargeRowsOnDiskTest",
                    "theStatusCountsThemAndTheirBytes"),
            new ScriptedBug(
                    new PlantedBug(
                            "Cold state: a copy is put beside uncleaned files",
                            "replica/Applier.java",
                            "cramped = room.isHalfFull()",
                            "cramped = !room.isHalfFull()"),
                    "LargeRowsOnDiskTest",
                    "aReplicaThatMustCopyThemAllFirstCleansItsOldFiles"),
            new ScriptedBug(
                    new PlantedBug(
                            "The oldest message of a jam may overdraw too",
                            "updates/lead/Overdraft.java",
                            "youngestStamp = fromStamp;",
                            "youngestStamp = Math.min(1, fromStamp);"),
                    "SwellingQueuesTest",
                    "messagesThatFillManyQueuesAndThenGrowAllRun"),
            new ScriptedBug(
                    new PlantedBug(
                            "An overdraft takes the room for replies",
                            "updates/lead/StateQuota.java",
                            "room.queueBytes() + overdrawnBytes",
                            "room.queueBytes() - Math.abs(overdrawnBytes)"),
                    "SwellingQueuesTest",
                    "aShardHearsMoreOutcomesFromItselfThanTheRoomHolds"),
            new ScriptedBug(
                    new PlantedBug(
                            "Handlers that multiply their messages may overdraw",
                            "updates/lead/StateQuota.java",
                            "toLongQueues <= 1",
                            "toLongQueues <= 2"),
                    "SwellingQueuesTest",
                    "handlersThatMultiplyTheirMessagesGetNoMoreRoom"),
            new ScriptedBug(
                    new PlantedBug(
                            "A neighbour's rows do not count against a shared disk",
                            "group/ledger/DiskLedger.java",
                            "Math.max(sureBytes, use.stateBytes())",
                            "Math.min(sureBytes, sureBytes + use.stateBytes())"),
                    "DiskRoomTest",
                    "groupsOnSharedNodesDivideOneRoomAndAFullOneLeavesTheOtherAPart"),
            new ScriptedBug(
                    new PlantedBug(
                            "The followers' disks do not count",
                            "group/ledger/DiskRoom.java",
                            "Math.min(ownBytes, ofMajority)",
                            "Math.max(ownBytes, ofMajority)"),
                    "DiskRoomTest",
                    "theDisksOfAMajorityCountAndThatOfOneFollowerDoesNot"),
            new ScriptedBug(
                    new PlantedBug(
                            "A run that missed a row is committed",
                            "updates/lead/ColdRows.java",
                            "if (view.misses.isEmpty())",
                            "if (view.misses.size() < 3)"),
                    "ColdRowsTest",
                    "aRunThatMissedARowCountsForNothingAndAnUpdateBehindItGoesFirst"),
            new ScriptedBug(
                    new PlantedBug(
                            "An update never waits for the disk",
                            "updates/lead/RowsAtHand.java",
                            "if (waits > 0)",
                            "if (waits < 0)"),
                    "ColdRowsTest",
                    "anUpdateWhoseRowsEachNameTheNextEndsInTime"),
            new ScriptedBug(
                    new PlantedBug(
                            "A chore that missed a row is forgotten",
                            "updates/propose/ColdChores.java",
                            "waiting.remove(cold);",
                            "waiting.contains(cold);"),
                    "ColdRowsTest",
                    "anOperatorCancelsTimersThatLieOnDisk"),
            new ScriptedBug(
                    new PlantedBug(
                            "A handler fails for want of room in the queues",
                            "updates/lead/StateQuota.java",
                            "throw noted(Overload.DISK.failure(noRoomInQueues())); } }",
                            "throw noted(new Failure(Code.OVER_BUDGET, noRoomInQueues())); } }"),
                    "DiskRoomTest",
                    "aTimerWaitsWhileKeptRepliesFillTheRoom"),
            new ScriptedBug(
                    new PlantedBug(
                            "A handler's long queue takes all the room",
                            "updates/lead/StateQuota.java",
                            "forLongQueues(room.queueBytes())",
                            "room.queueBytes()"),
                    "DiskRoomTest",
                    "handlersThatSendToAGroupThatIsDownWaitAndLeaveRoomForClients"),
            new ScriptedBug(
                    new PlantedBug(
                            "The updates of one block pass a table's limit",
                            "updates/lead/LimitedTables.java",
                            "count.bytes += growth;",
                            "count.bytes += 0;"),
                    "DiskRoomTest",
                    "aTableStopsAtItsLimitEvictsNothingAndStopsNoOther"),
            new ScriptedBug(
                    new PlantedBug(
                            "A renewed row expires",
                            "updates/mail/Expirer.java",
                            "writable && dueMicros <= builder.timerMicros()",
                            "writable"),
                    "ExpiryTest",
                    "aRowThatIsRenewedWhileItsDeleteIsUnderWayStays"),
            new ScriptedBug(
                    new PlantedBug(
                            "The rest of a long stretch of rows never expires",
                            "updates/mail/ExpiringTable.java",
                            "set(rest, UNREAD);",
                            "set(rest, RowExpiry.NEVER);"),
                    "ExpiryTest",
                    "eachRowGoesAfterItsOwnTimeAndOneWithNoTimeStays"));

    private RowBugs() {}
}
