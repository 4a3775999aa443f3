package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in reads and proofs. */
final class ReadBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Proofs: each request takes its own trip to the worker",
                            "reads/proof/Notary.java",
                            "batch.size() < batchRoom",
                            "false"),
                    "LateProofTest",
                    "aBurstOfSmallProofsIsServedBySignersWhoseTurnsAreSlow"),
            new ScriptedBug(
                    new PlantedBug(
                            "Proofs: a reader keeps a peer's slow proof",
                            "reads/read/ReadTask.java",
                            "(proving != null && isDueBack())",
                            "false"),
                    "FaultyReaderTest",
                    "oneWhoseLinkToTheSignersIsSlowGivesARelayedProofBack"),
            new ScriptedBug(
                    new PlantedBug(
                            "Code: a shared node waits for a jar that its own replica has",
                            "replica/BorrowedCode.java",
                            "own && !jars.isEmpty()",
                            "false"),
                    "BorrowedCodeTest",
                    "p8ANodeThatLongAskedForAJarInVainServesOnceItsOwnReplicaDoes"),
            new ScriptedBug(
                    new PlantedBug(
                            "Overload: a read waits only once",
                            "reads/read/ReadTask.java",
                            "MOST_DEFERRALS = 4",
                            "MOST_DEFERRALS = 1"),
                    "CrowdedReadsTest",
                    "p8ABurstOfCheapReadsGetsInByParts"),
            new ScriptedBug(
                    new PlantedBug(
                            "Proofs: a group's silence is forgotten",
                            "reads/proof/Prover.java",
                            "silent.get(group) || ",
                            ""),
                    "LateProofTest",
                    "proofsThatWaitForOneGroupLeaveRoomForAnothers"),
            new ScriptedBug(
                    new PlantedBug(
                            "Overload: reads of a group that is down share the budget",
                            "reads/read/ReadTask.java",
                            "troubled |= budget",
                            "troubled &= budget"),
                    "CalmReadsTest",
                    "p8ReadsOfAGroupThatIsDownTakeNoRoomFromAStandInsOtherReads"),
            new ScriptedBug(
                    new PlantedBug(
                            "Overload: no read gets a second try",
                            "reads/fetch/FetchBudget.java",
                            "take(secondTries, SECOND_TRY_MICROS, now)",
                            "false"),
                    "CalmReadsTest",
                    "p8AColdStandInAnswersABurstOfCheapReads"),
            new ScriptedBug(
                    new PlantedBug(
                            "Overload: there is no trickle",
                            "reads/fetch/FetchBudget.java",
                            "takeFrom(trickle, now) ? TRICKLED : REFUSED",
                            "REFUSED"),
                    "FallbackBudgetTest",
                    "p8AFewReadsAreNotRefusedHoweverDearAColdVoterFindsThem"),
            new ScriptedBug(
                    new PlantedBug(
                            "Overload: a slow fetch gets its deposit back",
                            "reads/fetch/FetchBudget.java",
                            "now - admittedAt <= PROMPT_MICROS",
                            "now >= admittedAt"),
                    "FallbackBudgetTest",
                    "p11AVoterStandsInForFewReadsWhileTheGroupsAreSlowToAnswer"),
            new ScriptedBug(
                    new PlantedBug(
                            "Overload: a queue that has filled stays long",
                            "reads/read/QueueDelay.java",
                            "return SHORT_MICROS;",
                            "return LONG_MICROS;"),
                    "StalledReadsTest",
                    "p11WhatIsLetInDuringASurgeIsPromptFromItsFirstSecond"),
            new ScriptedBug(
                    new PlantedBug(
                            "A silent group's proofs keep their room",
                            "reads/proof/Prover.java",
                            "groups.next(group) != group",
                            "false"),
                    "LateProofTest",
                    "proofsThatWaitForOneGroupLeaveRoomForAnothers"),
            new ScriptedBug(
                    new PlantedBug(
                            "Feed: every errand of a fetch gets the first one's rows",
                            "reads/fetch/Trip.java",
                            "first = end;",
                            ""),
                    "CrowdedMissesTest",
                    "rowsForWhichAnAnswerHadNoRoomAreFetchedAgain"),
            new ScriptedBug(
                    new PlantedBug(
                            "Feed: the network sets a crowded reader's pace",
                            "reads/fetch/Rounds.java",
                            "MICROS_PER_BATCH = 400",
                            "MICROS_PER_BATCH = 0"),
                    "CrowdedMissesTest",
                    "aQuickNetworkDoesNotMultiplyTheFetches"),
            new ScriptedBug(
                    new PlantedBug(
                            "A deaf reader offers its reads to every voter",
                            "reads/read/RelayTargets.java",
                            "own || barred || ",
                            "own || "),
                    "FaultyReaderTest",
                    "aReaderThatHearsNoAnswersSetsFewVotersRunningPages"),
            new ScriptedBug(
                    new PlantedBug(
                            "Overload: a reader that declines a probe is given reads",
                            "reads/read/Relays.java",
                            "unready = trip == null && outcome instanceof Outcome.Declined",
                            "unready = false"),
                    "ReturningReaderTest",
                    "itGetsNoReadsUntilItIsReady"),
            new ScriptedBug(
                    new PlantedBug(
                            "Scale: a voter that stands in opens links at will",
                            "reads/fetch/LinkBudget.java",
                            "spentUntil > now",
                            "spentUntil < 0"),
                    "LinkBudgetTest",
                    "p11AVoterOfALargeClusterOpensLinksSlowlyAndThenServes"),
            new ScriptedBug(
                    new PlantedBug(
                            "Overload: fetches have no budget",
                            "reads/fetch/FetchBudget.java",
                            "time.hasRoom(now) || node",
                            "now > Long.MIN_VALUE || node"),
                    "FallbackBudgetTest",
                    "p11AVoterStandsInForReadersWithinABudgetAndFollowsFewGroups"),
            new ScriptedBug(
                    new PlantedBug(
                            "Overload: a voter's own rows count as fetched",
                            "reads/read/LaneSource.java",
                            "awaitsFeed || lookup.group() == settings.group() ? 0",
                            "awaitsFeed ? 0"),
                    "FallbackBudgetTest",
                    "p8AVoterWhoseBudgetIsSpentStillAnswersReadsOfItsOwnGroup"),
            new ScriptedBug(
                    new PlantedBug(
                            "Overload: any number of reads wait for a frame",
                            "reads/read/ReadTask.java",
                            "reads.hasRoomToAwaitFrame(lane.intake)",
                            "true"),
                    "FallbackBudgetTest",
                    "p11ReadsThatWaitForAFrameAreFewEnoughToLookAtInEveryTurn"),
            new ScriptedBug(
                    new PlantedBug(
                            "Time: a read sees its frame",
                            "reads/chain/ReadRun.java",
                            "row == Source.NO_ROW ? Skew.NONE : Skew.read(row)",
                            "Skew.NONE"),
                    "WallClockTest",
                    "aTimeThatAMajorityPutAheadComesRightAndStaysSo"),
            new ScriptedBug(
                    new PlantedBug(
                            "A proof waits for a frame that its signers have lost",
                            "reads/proof/SignatureCollector.java",
                            "tooOld = true;",
                            ""),
                    "LateProofTest",
                    "aProofIsMadeWhileAnotherGroupHoldsTheStableFrameBack"),
            new ScriptedBug(
                    new PlantedBug(
                            "A moved call's groups are left out of the answer",
                            "reads/chain/TouchedGroups.java",
                            "heights.addAll(elsewhere.heights());",
                            ""),
                    "MovedCallsTest",
                    "aGroupThatOnlyTheMovedCallEntersIsAmongTheHeights"),
            new ScriptedBug(
                    new PlantedBug(
                            "Relayed reads escape the record of stalls",
                            "reads/read/Intake.java",
                            "if (context.stalls().holds(read.work, slow))",
                            "if (read.sender == Task.Sender.LOCAL && context.stalls().holds(read.work, slow))"),
                    "StalledReadsTest",
                    "oneMethodCannotTakeEveryThread"),
            new ScriptedBug(
                    new PlantedBug(
                            "A repeat of a stalled read takes another thread",
                            "reads/read/StalledCalls.java",
                            "anyMatch(stall -> stall.work().isSameCall(work))",
                            "anyMatch(stall -> false)"),
                    "StalledReadsTest",
                    "aCallThatHangsIsRefusedForGoodAndCostsOneThreadHoweverOftenItComes"),
            new ScriptedBug(
                    new PlantedBug(
                            "A stall is judged by the wall clock",
                            "reads/read/Watchdog.java",
                            "watch.lane.thread().cpuMicros()",
                            "watch.lane.reads.node.now()"),
                    "StalledReadsTest",
                    "aFirstReadOnABusyCoreIsLateButNotBlamed"),
            new ScriptedBug(
                    new PlantedBug(
                            "A read is blamed for other calls of its method",
                            "reads/read/StalledCalls.java",
                            "isSameCall(read.work)",
                            "isSameMethod(read.work)"),
                    "StalledReadsTest",
                    "otherArgumentsOfAMethodThatIsStuckAreNotBlamed"),
            new ScriptedBug(
                    new PlantedBug(
                            "An update's reads are known by the first alone",
                            "reads/read/Work.java",
                            "inquiry.questions().equals(theirs.questions())",
                            "inquiry.isSameMethod(theirs)"),
                    "StalledReadsTest",
                    "anUpdateIsNotBlamedForAnotherThatBeganWithTheSameRead"),
            new ScriptedBug(
                    new PlantedBug(
                            "Reads that had begun on a stalled lane are lost",
                            "reads/read/Intake.java",
                            "requeue(last);",
                            ""),
                    "StalledReadsTest",
                    "aReadThatWasWaitingOnTheStalledLaneBeginsAgain"),
            new ScriptedBug(
                    new PlantedBug(
                            "A read that has stalled once holds back its own long run",
                            "reads/read/Watchdog.java",
                            "lane.isRelieved() && lane.running() == null",
                            "false"),
                    "StalledReadsTest",
                    "aLongReadThatFirstStalledItsLaneDoesNotWaitForItself"),
            new ScriptedBug(
                    new PlantedBug(
                            "A deployment does not lift a stall",
                            "reads/read/Watchdog.java",
                            "watch.outdated = true",
                            "watch.outdated = false"),
                    "StalledReadsTest",
                    "newCodeGetsAnotherChance"),
            new ScriptedBug(
                    new PlantedBug(
                            "Held reads may fill a lane",
                            "reads/read/Intake.java",
                            "aside.size() < MOST_HELD",
                            "aside.size() >= 0"),
                    "StalledReadsTest",
                    "repeatsOfACallThatHangsLeaveRoomForOtherReads"),
            new ScriptedBug(
                    new PlantedBug(
                            "No read is shed as it arrives",
                            "reads/read/Intake.java",
                            "|| (!inquiry && isFull(",
                            "&& (!inquiry && isFull("),
                    "StalledReadsTest",
                    "theExcessIsRefusedAtOnceAndTheRestIsServed"),
            new ScriptedBug(
                    new PlantedBug(
                            "A resharding is seen in part by a call with no key",
                            "reads/chain/Question.java",
                            "? callee.siblingFor(read, value) : null;",
                            "? callee.siblingFor(read, value) : callee.placement().shardsOf(callee.service()).get(shard.charAt(shard.length() - 1) % 2);"),
                    "ReshardTest",
                    "whileGroupsDisagreeAKeyFindsItsShardAndACallWithNoKeyTakesALaterFrame"));

    private ReadBugs() {}
}
