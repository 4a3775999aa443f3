package dev.stillframe.simulator.planted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.annotation.Annotation;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Bugs in rules that {@code probe} never meets. Each must make one scripted scenario fail. */
class ScriptedBugsTest {
    private static final String SCENARIOS = "dev.stillframe.simulator.scenario.";

    private static final String VOUCHING = "dev.stillframe.core.runtime.frame.VouchingTest";

    /** A test that is not among the scenarios goes by its full name. */
    private record Case(PlantedBug bug, String scenario, String method) {
        String className() {
            return scenario.contains(".") ? scenario : SCENARIOS + scenario;
        }

        @Override
        public String toString() {
            return bug.name();
        }
    }

    private static final List<Case> CASES = List.of(
            new Case(
                    new PlantedBug(
                            "Overload: a read waits only once",
                            "reads/read/ReadTask.java",
                            "MOST_DEFERRALS = 4",
                            "MOST_DEFERRALS = 1"),
                    "CrowdedReadsTest",
                    "p8ABurstOfCheapReadsGetsInByParts"),
            new Case(
                    new PlantedBug(
                            "Proofs: a group's silence is forgotten",
                            "reads/proof/Prover.java",
                            "silent.get(group) || ",
                            ""),
                    "LateProofTest",
                    "proofsThatWaitForOneGroupLeaveRoomForAnothers"),
            new Case(
                    new PlantedBug(
                            "Overload: reads of a group that is down share the budget",
                            "reads/read/ReadTask.java",
                            "troubled |= budget",
                            "troubled &= budget"),
                    "CalmReadsTest",
                    "p8ReadsOfAGroupThatIsDownTakeNoRoomFromAStandInsOtherReads"),
            new Case(
                    new PlantedBug(
                            "Overload: no read gets a second try",
                            "reads/fetch/FetchBudget.java",
                            "secondTries.hasRoom(now)",
                            "false"),
                    "CalmReadsTest",
                    "p8AColdStandInAnswersABurstOfCheapReads"),
            new Case(
                    new PlantedBug(
                            "Time: a sole voter trusts its monotonic clock",
                            "replica/ClockPoll.java",
                            "time.set(time.now() - aheadMicros);",
                            ""),
                    "WallClockTest",
                    "aGroupOfOneThatHearsNoOtherDoesNotRunAheadWithItsMonotonicClock"),
            new Case(
                    new PlantedBug(
                            "Vouching: a doubt is overlooked", "runtime/frame/Cover.java", "mostDoubt <= frame &&", ""),
                    VOUCHING,
                    "aDoubtBeyondTheFrameIsNot"),
            new Case(
                    new PlantedBug(
                            "Vouching: a seal that was not heard is overlooked",
                            "runtime/frame/Cover.java",
                            "&& frame <= heardByAll",
                            ""),
                    VOUCHING,
                    "aGroupThatHasLongNotHeardAnotherIsNot"),
            new Case(
                    new PlantedBug(
                            "Vouching: a word may leave groups out",
                            "runtime/frame/Cover.java",
                            "words[group].groups() == words.length ? 1 : 0",
                            "1"),
                    VOUCHING,
                    "aGroupThatDoesNotKnowOfAnotherIsNot"),
            new Case(
                    new PlantedBug(
                            "Vouching: an unknown group passes",
                            "runtime/frame/View.java",
                            "&& touched.next(by.length) < 0 && areLive(touched)",
                            ""),
                    VOUCHING,
                    "aGroupThatThisNodeDoesNotKnowOfIsNot"),
            new Case(
                    new PlantedBug(
                            "Vouching: a group with no word passes",
                            "runtime/frame/View.java",
                            "&& touched.next(by.length) < 0",
                            ""),
                    VOUCHING,
                    "aLiveGroupThatHasNoWordInTheFrameIsNot"),
            new Case(
                    new PlantedBug(
                            "Vouching: a group that was left out passes",
                            "runtime/frame/View.java",
                            "&& areLive(touched)",
                            ""),
                    VOUCHING,
                    "aGroupThatHasBeenLeftOutIsNot"),
            new Case(
                    new PlantedBug(
                            "The log counts for nothing once a checkpoint has begun",
                            "replica/Applier.java",
                            "Math.max(loggedBytes, raft.logBytes())",
                            "loggedBytes"),
                    "KeptEntriesTest",
                    "whatTheLogHoldsIsNeverOfferedToALongReply"),
            new Case(
                    new PlantedBug(
                            "A move begins between a deployment's rounds",
                            "across/move/Move.java",
                            "|| Reservation.inForce(state, stamp) != null",
                            ""),
                    "RacingCommandsTest",
                    "aDeploymentThatMeetsAMoveOrAReshardingIsDoneOrRefused"),
            new Case(
                    new PlantedBug("Vouching: any frame passes", "runtime/frame/View.java", "frame == stable &&", ""),
                    VOUCHING,
                    "aLaterFrameIsNot"),
            new Case(
                    new PlantedBug(
                            "Vouching: a bound never ages",
                            "runtime/frame/View.java",
                            "vouchedAt >= sinceMicros",
                            "vouchedAt > Long.MIN_VALUE"),
                    VOUCHING,
                    "aGroupThatWasLastDatedBeforeTheStalenessLimitIsNot"),
            new Case(
                    new PlantedBug(
                            "Overload: there is no trickle",
                            "reads/fetch/FetchBudget.java",
                            "takeFromTrickle(now) ? 0 : REFUSED",
                            "REFUSED"),
                    "FallbackBudgetTest",
                    "p8AFewReadsAreNotRefusedHoweverDearAColdVoterFindsThem"),
            new Case(
                    new PlantedBug(
                            "Overload: a slow fetch gets its deposit back",
                            "reads/fetch/FetchBudget.java",
                            "now - admittedAt <= PROMPT_MICROS",
                            "now >= admittedAt"),
                    "FallbackBudgetTest",
                    "p11AVoterStandsInForFewReadsWhileTheGroupsAreSlowToAnswer"),
            new Case(
                    new PlantedBug(
                            "Overload: a queue that has filled stays long",
                            "reads/read/QueueDelay.java",
                            "return SHORT_MICROS;",
                            "return LONG_MICROS;"),
                    "StalledReadsTest",
                    "p11WhatIsLetInDuringASurgeIsPromptFromItsFirstSecond"),
            new Case(
                    new PlantedBug(
                            "A silent group's proofs keep their room",
                            "reads/proof/Prover.java",
                            "groups.next(group) != group",
                            "false"),
                    "LateProofTest",
                    "proofsThatWaitForOneGroupLeaveRoomForAnothers"),
            new Case(
                    new PlantedBug(
                            "Time: timers go by the leader's clock between polls",
                            "runtime/time/AgreedTime.java",
                            "Math.min(micros, reachedMicros)",
                            "micros"),
                    "WallClockTest",
                    "aLeaderWhoseClocksLeapBetweenPollsFiresNoTimerEarly"),
            new Case(
                    new PlantedBug(
                            "Members: equipment undoes a later deployment",
                            "group/catalog/Equipment.java",
                            "awaited && last",
                            "last"),
                    "GrowingTest",
                    "equippingANewGroupNeverUndoesALaterDeployment"),
            new Case(
                    new PlantedBug(
                            "Feed: every errand of a fetch gets the first one's rows",
                            "reads/fetch/Trip.java",
                            "first = end;",
                            ""),
                    "CrowdedMissesTest",
                    "rowsForWhichAnAnswerHadNoRoomAreFetchedAgain"),
            new Case(
                    new PlantedBug(
                            "Feed: the network sets a crowded reader's pace",
                            "reads/fetch/Rounds.java",
                            "MICROS_PER_BATCH = 400",
                            "MICROS_PER_BATCH = 0"),
                    "CrowdedMissesTest",
                    "aQuickNetworkDoesNotMultiplyTheFetches"),
            new Case(
                    new PlantedBug(
                            "Feed: a relay serves while it fills", "reads/feed/FeedRelay.java", "filling || ", ""),
                    "FeedRelayTest",
                    "aRelayThatIsStillFillingTakesNoSubscribers"),
            new Case(
                    new PlantedBug(
                            "A deaf reader offers its reads to every voter",
                            "reads/read/RelayTargets.java",
                            "own || barred || ",
                            "own || "),
                    "FaultyReaderTest",
                    "aReaderThatHearsNoAnswersSetsFewVotersRunningPages"),
            new Case(
                    new PlantedBug(
                            "Feed: a relay passes each block on by itself",
                            "reads/feed/FeedRelay.java",
                            "urgent || whole ||",
                            "news || whole ||"),
                    "FeedRelayTest",
                    "aReaderHearsEachRoundInOneBatch"),
            new Case(
                    new PlantedBug(
                            "Feed: a reader asks only the relay's replica for rows",
                            "reads/feed/Filler.java",
                            "nodes.indexOf(feed.replica()) + detour",
                            "nodes.indexOf(feed.replica())"),
                    "FeedRelayTest",
                    "aReaderFillsThoughItCannotReachTheRelaysReplicas"),
            new Case(
                    new PlantedBug(
                            "Late group: reads leave the last whole frame at once",
                            "runtime/frame/LastCompleteFrame.java",
                            "kept = whole ? null : lastWhole;",
                            "kept = null;"),
                    "LateGroupTest",
                    "readsKeepToTheLastWholeFrameButNotAgainstATokenOrForLong"),
            new Case(
                    new PlantedBug(
                            "Late group: reads keep to the last whole frame for the whole staleness limit",
                            "runtime/frame/LastCompleteFrame.java",
                            "Math.max(sinceMicros, now - mostAgeMicros)",
                            "sinceMicros"),
                    "LateGroupTest",
                    "readsKeepToTheLastWholeFrameButNotAgainstATokenOrForLong"),
            new Case(
                    new PlantedBug(
                            "Late group: a feed is blamed for its group's slowness",
                            "reads/feed/Feeds.java",
                            "frames.sealOf(feed.group)",
                            "node.clock().now()"),
                    "LateGroupTest",
                    "noOtherReplicaIsTriedWhileTheWholeGroupIsSlow"),
            new Case(
                    new PlantedBug(
                            "Overload: a reader that declines a probe is given reads",
                            "reads/read/Relays.java",
                            "unready = trip == null && outcome instanceof Outcome.Declined",
                            "unready = false"),
                    "ReturningReaderTest",
                    "itGetsNoReadsUntilItIsReady"),
            new Case(
                    new PlantedBug(
                            "Overload: a reader that trails says that it is ready",
                            "runtime/frame/Frames.java",
                            "trails = outrun > live.count() / 4;",
                            "trails = outrun < 0;"),
                    "FallbackBudgetTest",
                    "p11AReaderThatTrailsSaysSoAndRefusesAtOnceWhatItWouldHaveToFetch"),
            new Case(
                    new PlantedBug(
                            "Scale: questions about late frames have no budget",
                            "runtime/frame/Questions.java",
                            "BUDGET_MICROS = 8_000",
                            "BUDGET_MICROS = 0"),
                    "LateFramesTest",
                    "aReaderAsksWithinItsBudgetAndStillAnswers"),
            new Case(
                    new PlantedBug(
                            "Scale: every leader chases a dead group as a hub does",
                            "runtime/frame/Chase.java",
                            "hubIsHeard ? patience * Sections.count(node.topology()) : patience",
                            "patience"),
                    "LateFramesTest",
                    "aDeadGroupIsSoughtMostlyByTheHubs"),
            new Case(
                    new PlantedBug(
                            "Scale: a voter that stands in opens links at will",
                            "reads/fetch/LinkBudget.java",
                            "spentUntil > now",
                            "spentUntil < 0"),
                    "LinkBudgetTest",
                    "p11AVoterOfALargeClusterOpensLinksSlowlyAndThenServes"),
            new Case(
                    new PlantedBug(
                            "Overload: fetches have no budget",
                            "reads/fetch/FetchBudget.java",
                            "time.hasRoom(now) || node",
                            "now > Long.MIN_VALUE || node"),
                    "FallbackBudgetTest",
                    "p11AVoterStandsInForReadersWithinABudgetAndFollowsFewGroups"),
            new Case(
                    new PlantedBug(
                            "Overload: a voter follows every group",
                            "reads/feed/Feeds.java",
                            "MOST_FOR_A_STAND_IN = 2",
                            "MOST_FOR_A_STAND_IN = 1000"),
                    "FallbackBudgetTest",
                    "p11AVoterStandsInForReadersWithinABudgetAndFollowsFewGroups"),
            new Case(
                    new PlantedBug(
                            "Overload: a voter's own rows count as fetched",
                            "reads/read/LaneSource.java",
                            "awaitsFeed || lookup.group() == settings.group() ? 0",
                            "awaitsFeed ? 0"),
                    "FallbackBudgetTest",
                    "p8AVoterWhoseBudgetIsSpentStillAnswersReadsOfItsOwnGroup"),
            new Case(
                    new PlantedBug(
                            "Overload: any number of reads wait for a frame",
                            "reads/read/ReadTask.java",
                            "< Reads.MOST_AWAITING_FRAMES",
                            "< 1 << 20"),
                    "FallbackBudgetTest",
                    "p11ReadsThatWaitForAFrameAreFewEnoughToLookAtInEveryTurn"),
            new Case(
                    new PlantedBug(
                            "Time: any one wall clock holds it back",
                            "replica/ClockPoll.java",
                            "mosts[majority - 1]);",
                            "mosts[0]); earliest = Math.min(earliest, node.now() + mosts[0]); latest = earliest;"),
                    "WallClockTest",
                    "noMinoritySetsTheTimeThroughRestartsAndJumps"),
            new Case(
                    new PlantedBug(
                            "Time: a read sees its frame",
                            "reads/chain/ReadRun.java",
                            "row == Source.NO_ROW ? Skew.NONE : Skew.read(row)",
                            "Skew.NONE"),
                    "WallClockTest",
                    "aTimeThatAMajorityPutAheadComesRightAndStaysSo"),
            new Case(
                    new PlantedBug(
                            "Time: an update that calls reads sees its frame",
                            "updates/lead/UpdateAttempt.java",
                            "new Try(frame, cut.timeAt(frame),",
                            "new Try(frame, frame,"),
                    "WallClockTest",
                    "aTimeThatAMajorityPutAheadComesRightAndStaysSo"),
            new Case(
                    new PlantedBug(
                            "Time: a timer does not wait for the majority",
                            "runtime/time/AgreedTime.java",
                            "return timers.now() + offset;",
                            "return clock.now() + skewMicros;"),
                    "WallClockTest",
                    "oneFastClockMakesNoTimerEarlyAndNeverTurnsTheTimeBack"),
            new Case(
                    new PlantedBug(
                            "Time: a small correction turns it back",
                            "group/ledger/Skew.java",
                            "standsStill ? toldMicros : 0",
                            "0"),
                    "WallClockTest",
                    "oneFastClockMakesNoTimerEarlyAndNeverTurnsTheTimeBack"),
            new Case(
                    new PlantedBug(
                            "Time: a sole voter trusts its own clock",
                            "replica/ClockPoll.java",
                            "GROUPS_A_SOLE_VOTER_ASKS = 4",
                            "GROUPS_A_SOLE_VOTER_ASKS = 0"),
                    "WallClockTest",
                    "aGroupOfOneGoesByTheOtherGroups"),
            new Case(
                    new PlantedBug(
                            "An update reads at a block that was sealed before it arrived",
                            "updates/lead/UpdateAttempt.java",
                            "previous > sealedOnArrival",
                            "previous > 0"),
                    "ChainedUpdateTest",
                    "itReadsAtThePlainUpdatesStampAndGetsIntoTheNextBlock"),
            new Case(
                    new PlantedBug(
                            "Pace: early reads never start", "updates/propose/Proposer.java", "early.add(job);", ""),
                    "ChainedUpdateTest",
                    "oneThatCameBeforeTheLastSealGetsIntoTheVeryNextBlock"),
            new Case(
                    new PlantedBug(
                            "Pace: a plain update goes between two tries of a frame",
                            "updates/lead/UpdateAttempt.java",
                            "claim(cut, attempt, true);",
                            ""),
                    "HotAccountTest",
                    "nobodyWaitsLongAndEachItemIsPaidForOnce"),
            new Case(
                    new PlantedBug(
                            "Pace: two tries wait for each other",
                            "updates/lead/UpdateAttempt.java",
                            "(at != null || claim.frame() != yieldedFrame)",
                            "claim.frame() != yieldedFrame"),
                    "HotAccountTest",
                    "nobodyWaitsLongAndEachItemIsPaidForOnce"),
            new Case(
                    new PlantedBug(
                            "Pace: every crowd is dense",
                            "runtime/frame/Horizon.java",
                            "crowd != Crowd.NONE && knowsOnlyDenseCrowds()",
                            "crowd != Crowd.NONE"),
                    "BlockIntervalTest",
                    "itFollowsTheRateUpAndDown"),
            new Case(
                    new PlantedBug(
                            "Pace: slow blocks keep the short interval",
                            "updates/propose/Crowding.java",
                            "slowSeals > 0 ?",
                            "false ?"),
                    "BlockIntervalTest",
                    "aSmallCrowdGetsTheLongOneIfBlocksAreSlowAnyway"),
            new Case(
                    new PlantedBug(
                            "A proof waits for a frame that its signers have lost",
                            "reads/proof/SignatureCollector.java",
                            "tooOld = true;",
                            ""),
                    "LateProofTest",
                    "aProofIsMadeWhileAnotherGroupHoldsTheStableFrameBack"),
            new Case(
                    new PlantedBug(
                            "Keys are matched by short hashes for ever",
                            "updates/block/BlockRun.java",
                            "salt == Fingerprint.UNSALTED && regime.version() >= Version.THIRD",
                            "stamp < 0"),
                    "IdempotencyKeysTest",
                    "aCallThatWasChosenToCollideIsRefused"),
            new Case(
                    new PlantedBug(
                            "Keys answer any caller",
                            "updates/block/Fingerprint.java",
                            "caller.equals(request.caller()) &&",
                            ""),
                    "IdempotencyKeysTest",
                    "onlyTheSameCallersSameMethodIsARetry"),
            new Case(
                    new PlantedBug(
                            "Keys answer any method",
                            "updates/block/Fingerprint.java",
                            "method.equals(request.method()) &&",
                            ""),
                    "IdempotencyKeysTest",
                    "onlyTheSameCallersSameMethodIsARetry"),
            new Case(
                    new PlantedBug(
                            "Keys for deletes have no room of their own",
                            "updates/lead/KeyRoom.java",
                            "&& !shrinks(ready)",
                            ""),
                    "IdempotencyKeysTest",
                    "aServiceThatFillsItsShareCanStillDeleteAndLeavesRoomForTheOthers"),
            new Case(
                    new PlantedBug(
                            "Keys are refused by what all services hold",
                            "updates/lead/KeyRoom.java",
                            "held.getOrDefault(run.catalog().serviceNameOf(shard), 0L)",
                            "run.keyBytes()"),
                    "IdempotencyKeysTest",
                    "aServiceThatFillsItsShareCanStillDeleteAndLeavesRoomForTheOthers"),
            new Case(
                    new PlantedBug(
                            "Keys of other services leave a quiet one nothing",
                            "updates/lead/KeyRoom.java",
                            "ownPartsBytes / Math.max(1, held.size())",
                            "0"),
                    "IdempotencyKeysTest",
                    "aQuietServiceHasRoomAfterEveryOtherHasHadABurst"),
            new Case(
                    new PlantedBug(
                            "Keys stay in a shard that has no use for them",
                            "updates/lead/StepJob.java",
                            "KeyInheritance.thin(row, owned).ifPresent(cut::add);",
                            ""),
                    "IdempotencyKeysTest",
                    "eachKeyGoesToOneShardThroughSplitsAndMergesAndKeepsItsTime"),
            new Case(
                    new PlantedBug(
                            "Keys go to the wrong heir",
                            "across/reshard/Sorter.java",
                            "shardOf(hash, plan.shards())",
                            "shardOf(hash + 1, plan.shards())"),
                    "IdempotencyKeysTest",
                    "eachKeyGoesToOneShardThroughSplitsAndMergesAndKeepsItsTime"),
            new Case(
                    new PlantedBug(
                            "Keys last their whole time again after a split",
                            "updates/block/KeyInheritance.java",
                            "new Item.Inherit(",
                            "new Item.Adopt("),
                    "IdempotencyKeysTest",
                    "eachKeyGoesToOneShardThroughSplitsAndMergesAndKeepsItsTime"),
            new Case(
                    new PlantedBug(
                            "A moved call's groups are left out of the answer",
                            "reads/chain/Moves.java",
                            "tree.groups.heights().addAll(conclusion.heights());",
                            ""),
                    "MovedCallsTest",
                    "aGroupThatOnlyTheMovedCallEntersIsAmongTheHeights"),
            new Case(
                    new PlantedBug(
                            "A claimant's reads go to a reader while a group is silent",
                            "updates/lead/UpdateAttempt.java",
                            "return claiming && leading.inquiries()",
                            "return deadlineAt < 0 && leading.inquiries()"),
                    "UnrelatedSilenceTest",
                    "updatesInsideOneGroupAreNotStarved"),
            new Case(
                    new PlantedBug(
                            "One node's death condemns the update that it was running",
                            "group/work/Quarantine.java",
                            "return earlier != null && (",
                            "return earlier == null || ("),
                    "SuspectedUpdatesTest",
                    "anUpdateWhoseLeaderDiedUnderItRunsAgainAfterAPause"),
            new Case(
                    new PlantedBug(
                            "An update may end every leader in turn",
                            "group/work/Quarantine.java",
                            "node.now() >= earlier.waitsUntil()",
                            "node.now() < 0"),
                    "SuspectedUpdatesTest",
                    "oneUnderWhichTwoHaveDiedIsNotHandedToAThird"),
            new Case(
                    new PlantedBug(
                            "Relayed reads escape the record of stalls",
                            "reads/read/Intake.java",
                            "if (reads.stalls.holds(read.work, slow))",
                            "if (read.sender == Task.Sender.LOCAL && reads.stalls.holds(read.work, slow))"),
                    "StalledReadsTest",
                    "oneMethodCannotTakeEveryThread"),
            new Case(
                    new PlantedBug(
                            "A repeat of a stalled read takes another thread",
                            "reads/read/StalledCalls.java",
                            "anyMatch(stall -> stall.work().isSameCall(work))",
                            "anyMatch(stall -> false)"),
                    "StalledReadsTest",
                    "aCallThatHangsIsRefusedForGoodAndCostsOneThreadHoweverOftenItComes"),
            new Case(
                    new PlantedBug(
                            "A stall is judged by the wall clock",
                            "reads/read/Watchdog.java",
                            "watch.lane.thread().cpuMicros()",
                            "watch.lane.reads.node.now()"),
                    "StalledReadsTest",
                    "aFirstReadOnABusyCoreIsLateButNotBlamed"),
            new Case(
                    new PlantedBug(
                            "A read is blamed for other calls of its method",
                            "reads/read/StalledCalls.java",
                            "isSameCall(read.work)",
                            "isSameMethod(read.work)"),
                    "StalledReadsTest",
                    "otherArgumentsOfAMethodThatIsStuckAreNotBlamed"),
            new Case(
                    new PlantedBug(
                            "An update's reads are known by the first alone",
                            "reads/read/Work.java",
                            "inquiry.questions().equals(theirs.questions())",
                            "inquiry.isSameMethod(theirs)"),
                    "StalledReadsTest",
                    "anUpdateIsNotBlamedForAnotherThatBeganWithTheSameRead"),
            new Case(
                    new PlantedBug(
                            "Reads that had begun on a stalled lane are lost",
                            "reads/read/Intake.java",
                            "begun.reversed().forEach(this::requeue);",
                            ""),
                    "StalledReadsTest",
                    "aReadThatWasWaitingOnTheStalledLaneBeginsAgain"),
            new Case(
                    new PlantedBug(
                            "A read that has stalled once holds back its own long run",
                            "reads/read/Watchdog.java",
                            "lane.isRelieved() && lane.running() == null",
                            "false"),
                    "StalledReadsTest",
                    "aLongReadThatFirstStalledItsLaneDoesNotWaitForItself"),
            new Case(
                    new PlantedBug(
                            "A deployment does not lift a stall",
                            "reads/read/Watchdog.java",
                            "watch.outdated = true",
                            "watch.outdated = false"),
                    "StalledReadsTest",
                    "newCodeGetsAnotherChance"),
            new Case(
                    new PlantedBug(
                            "Held reads may fill a lane",
                            "reads/read/Intake.java",
                            "aside.size() < MOST_HELD",
                            "aside.size() >= 0"),
                    "StalledReadsTest",
                    "repeatsOfACallThatHangsLeaveRoomForOtherReads"),
            new Case(
                    new PlantedBug(
                            "No read is shed as it arrives",
                            "reads/read/Intake.java",
                            "|| (!inquiry && isFull(",
                            "&& (!inquiry && isFull("),
                    "StalledReadsTest",
                    "theExcessIsRefusedAtOnceAndTheRestIsServed"),
            new Case(
                    new PlantedBug(
                            "A follower's changes have a gap between two holders",
                            "reads/export/Tenure.java",
                            "tenure.from <= reached[at]",
                            "tenure.from > 0"),
                    "FollowedPastTest",
                    "p9AShardThatPassedThroughARemovedGroupIsMissed"),
            new Case(
                    new PlantedBug(
                            "A follower is answered though a shard has no holder",
                            "reads/export/Gathering.java",
                            "reach >= leastUpTo(holders)",
                            "reach > 0"),
                    "FollowedPastTest",
                    "p9TheChangesOfARemovedGroupAreNotLeftOut"),
            new Case(
                    new PlantedBug(
                            "A follower's copy outlives its table's shape",
                            "reads/export/ChangeLog.java",
                            "Arrays.equals(known.shape(), shape)",
                            "shape.length > 0"),
                    "FollowedPastTest",
                    "p9ADeploymentEndsACopyOnlyIfItChangesHowRowsLook"),
            new Case(
                    new PlantedBug(
                            "A follower's copy outlives a constructor",
                            "reads/export/TableLog.java",
                            "altered ? release.version() : \"\"",
                            "\"\""),
                    "FollowedPastTest",
                    "p9AConstructorEndsACopyOnlyIfItMayAlterTheRows"),
            new Case(
                    new PlantedBug(
                            "A follower's copy outlives its table",
                            "reads/export/ChangeLog.java",
                            "tables = kept;",
                            "tables.forEach(kept::putIfAbsent); tables = kept;"),
                    "FollowedPastTest",
                    "p9ADroppedTableIsNotTakenForItsSuccessor"),
            new Case(
                    new PlantedBug(
                            "A follower's table gives way to a busy one",
                            "reads/export/ChangeLog.java",
                            "largest.trimTo(largest.bytes() * 15 / 16);",
                            "tables.values().forEach(log -> log.trimTo(0)); bytes = 0;"),
                    "FollowedPastTest",
                    "p9AFollowerMayBeAwayForMinutesWhileAnotherServiceWritesHeavily"),
            new Case(
                    new PlantedBug(
                            "A turn is skipped for an update that no tick will take up",
                            "replica/VoterDispatcher.java",
                            "&& replication.awaitsTick()",
                            ""),
                    "SkippedTurnsTest",
                    "aLoneUpdateWaitsForNoTimer"),
            new Case(
                    new PlantedBug(
                            "A call does not end a follower's lull", "replica/Lull.java", "untilMicros = 0;", ""),
                    "SkippedTurnsTest",
                    "aLoneUpdateWaitsForNoTimer"),
            new Case(
                    new PlantedBug(
                            "A turn is skipped for the echo that completes a majority",
                            "group/certify/Pulses.java",
                            "followedAt > before || newlyEager",
                            "newlyEager"),
                    "SkippedTurnsTest",
                    "aFreshReadWaitsForNoTimer"),
            new Case(
                    new PlantedBug(
                            "A leader goes on giving its messages to a hub that loses them",
                            "runtime/frame/Rides.java",
                            "node.now() < distrustedUntil",
                            "distrustedUntil < 0"),
                    "RidesTest",
                    "aLeaderThatCannotReachItsHubGoesWithout"),
            new Case(
                    new PlantedBug(
                            "A follower's changes leave the window before they are kept",
                            "reads/export/ExportServer.java",
                            "ledger.beforeDropping(this::keepUpTo);",
                            ""),
                    "FollowedPastTest",
                    "p9ABurstThatOverrunsTheWindowCostsAFollowerNothing"),
            new Case(
                    new PlantedBug(
                            "A follower's page forgets the frame before it",
                            "reads/export/Exports.java",
                            "token == null ? earlierToken : token",
                            "token"),
                    "FollowedPastTest",
                    "p9APageOfAnotherClusterOrFromBeforeARestoreIsRefused"),
            new Case(
                    new PlantedBug(
                            "A follower is not told of changes that were forgotten",
                            "reads/export/TableLog.java",
                            "since = blocks.firstKey();",
                            ""),
                    "FollowedTableTest",
                    "aFollowerThatIsTooSlowIsToldSoAndHoldsNothingBack"),
            new Case(
                    new PlantedBug(
                            "A follower is denied its table by replicas that trail",
                            "reads/export/Exports.java",
                            "code == Code.NOT_FOUND && token != null",
                            "code == Code.NOT_FOUND && false"),
                    "FollowedPastTest",
                    "p9ReplicasThatTrailDenyNoTableThatIsBack"),
            new Case(
                    new PlantedBug(
                            "A command waits for a group that is gone",
                            "updates/submit/Submissions.java",
                            "|| node.topology().epoch() != reviewedEpoch",
                            ""),
                    "GrowingTest",
                    "aCommandEndsAsSoonAsItsGroupIsRemoved"),
            new Case(
                    new PlantedBug(
                            "A short suspension does not age the anchors",
                            "runtime/frame/Frames.java",
                            "stalenessMicros + lostMicros",
                            "stalenessMicros"),
                    "OrderTest",
                    "aSuspensionTooShortToBeAJumpCountsTowardTheStalenessLimit"),
            new Case(
                    new PlantedBug(
                            "Members: a second change takes an epoch that has one",
                            "group/ledger/EpochRegister.java",
                            "epoch > read(state, cluster).epoch()",
                            "epoch >= read(state, cluster).epoch()"),
                    "RacingOperatorsTest",
                    "theFirstChangeStandsThoughItsLeaderLosesItsDisk"),
            new Case(
                    new PlantedBug(
                            "Members: a group whose removal lost stays retired",
                            "across/move/Retirement.java",
                            "state.delete(key());",
                            ""),
                    "RacingOperatorsTest",
                    "aGroupWhoseRemovalLostTakesShardsAgain"),
            new Case(
                    new PlantedBug(
                            "Members: a sole replica leads at once after a restart",
                            "group/consensus/Election.java",
                            "return Timing.ALONE_MICROS;",
                            "return 0;"),
                    "ResizingTest",
                    "aDiskFromBeforeTheGroupGrewLosesNoUpdateWhileItsPeersAreUp"),
            new Case(
                    new PlantedBug(
                            "Members: a disk that has led alone is kept",
                            "base/cluster/Topology.java",
                            "return replicasThen == 1 && voting > 1;",
                            "return false;"),
                    "ResizingTest",
                    "aDiskThatHasLedAloneNeverOverwritesItsGrownGroup"),
            new Case(
                    new PlantedBug(
                            "Members: the log goes on in the segment that init wrote",
                            "group/log/Recovery.java",
                            "&& found.getFirst().number() != Segments.FIRST",
                            "&& true"),
                    "ResizingTest",
                    "aNewGroupsFilesCopiedOverUsedDisksChangeNothing"),
            new Case(
                    new PlantedBug(
                            "Members: a group that missed a later deployment denies what it added",
                            "across/backup/Founding.java",
                            "copied.unconfirmed(true)",
                            "copied.unconfirmed(false)"),
                    "GrowingTest",
                    "aNewGroupThatMissedALaterDeploymentDeniesNothingThatItAdded"),
            new Case(
                    new PlantedBug(
                            "A new group with no applications denies a service",
                            "group/catalog/Catalog.java",
                            "&& !founded &&",
                            "&& founded &&"),
                    "GrowingTest",
                    "aNewGroupWithNoApplicationsDeniesNoServiceBeforeTheUpgradeEither"),
            new Case(
                    new PlantedBug(
                            "A message takes over the trial of another",
                            "updates/mail/InboxJob.java",
                            "trial == null || triedSequence != message.sequence()",
                            "trial == null"),
                    "DiscardedMessagesTest",
                    "noneGetsTheOutcomeOfAnother"),
            new Case(
                    new PlantedBug(
                            "A resharding lets updates in while it is frozen",
                            "updates/propose/CallJob.java",
                            "reshard.holds(request.service())",
                            "reshard.holds(\"\")"),
                    "ReshardTest",
                    "aSplitAndAMergeFailNoKeyedCallAndEveryFrameSeesEachRowOnce"),
            new Case(
                    new PlantedBug(
                            "A resharding leaves idempotency keys with the old shard",
                            "across/reshard/Sorter.java",
                            "share(row, keys);",
                            ""),
                    "ReshardTest",
                    "aSplitAndAMergeFailNoKeyedCallAndEveryFrameSeesEachRowOnce"),
            new Case(
                    new PlantedBug(
                            "A resharding does not wait for messages on their way",
                            "across/reshard/Coordinator.java",
                            "boolean quiet = sent ==",
                            "boolean quiet = sent >="),
                    "ReshardTest",
                    "aSplitWaitsForMessagesThatAreSlowToArrive"),
            new Case(
                    new PlantedBug(
                            "A resharding does not check a row's shard key",
                            "across/reshard/Sorter.java",
                            "if (misplaced != null)",
                            "if (misplaced == \"\")"),
                    "RowOwnerTest",
                    "aRowThatStrayedDuringTheDeploymentUndoesAReshardingUntilItIsDeleted"),
            new Case(
                    new PlantedBug(
                            "An update may put the rows of other keys in its shard",
                            "app/RowOwner.java",
                            "updateKeyHash.getAsLong() == hashOf(key)",
                            "hashOf(key) == hashOf(key)"),
                    "RowOwnerTest",
                    "anUpdateWithAShardKeyPutsOnlyThatKeysRows"),
            new Case(
                    new PlantedBug(
                            "An update with no shard key may put any row",
                            "app/RowOwner.java",
                            "return whyNotIn(key, shard, shards);",
                            "return null;"),
                    "RowOwnerTest",
                    "anUpdateWithNoShardKeyWritesOnlyItsShardsRows"),
            new Case(
                    new PlantedBug(
                            "A new shard key is not tried on the stored rows",
                            "app/TableType.java",
                            "!owner.isDeclaredAs(old.owner)",
                            "false"),
                    "RowOwnerTest",
                    "aShardKeyThatStoredRowsContradictIsNotDeployed"),
            new Case(
                    new PlantedBug(
                            "A table may be sharded by another field than its methods",
                            "app/RowOwner.java",
                            "&& names.contains(other.getName())",
                            "&& names.contains(field)"),
                    "RowOwnerTest",
                    "aShardKeyThatNoCallCouldUseIsNoApplication"),
            new Case(
                    new PlantedBug(
                            "A resharding's timer runs in the old shard",
                            "updates/mail/Addressee.java",
                            "name = ownerOf(cut, limits, subject).name();",
                            ""),
                    "ReshardTest",
                    "messagesStayInOrderForEachKeyAndTimersFindTheirShard"),
            new Case(
                    new PlantedBug(
                            "A resharding is seen in part by a call with no key",
                            "reads/chain/Question.java",
                            "? callee.siblingFor(read, value) : null;",
                            "? callee.siblingFor(read, value) : callee.placement().shardsOf(callee.service()).get(shard.charAt(shard.length() - 1) % 2);"),
                    "ReshardTest",
                    "whileGroupsDisagreeAKeyFindsItsShardAndACallWithNoKeyTakesALaterFrame"),
            new Case(
                    new PlantedBug(
                            "A replica with no vote counts toward a majority",
                            "group/consensus/Quorum.java",
                            "if (replica >= replicas)",
                            "if (replica < 0)"),
                    "ResizingTest",
                    "replicasThatDoNotVoteYetMakeNoMajority"),
            new Case(
                    new PlantedBug(
                            "The only voter trusts its disk",
                            "group/consensus/Campaign.java",
                            "&& !mayBeOutdated()",
                            ""),
                    "ResizingTest",
                    "anOldDiskThatHearsOfHavingTheOnlyVoteAsksTheOthers"),
            new Case(
                    new PlantedBug(
                            "A disk that forgot leading alone is trusted",
                            "group/consensus/Raft.java",
                            "knownVoting > 1 &&",
                            "knownVoting < 0 &&"),
                    "ResizingTest",
                    "anOldDiskThatHearsOfHavingBeenAloneDoesNotLead"),
            new Case(
                    new PlantedBug(
                            "An epoch is settled as soon as the leader has it",
                            "group/consensus/Leadership.java",
                            "member.commitIndex >= markIndex && !waived",
                            "!waived"),
                    "ResizingTest",
                    "anEpochIsNotSettledUntilItsOwnMajorityHasIt"),
            new Case(
                    new PlantedBug(
                            "Two votes come or go in one epoch",
                            "base/cluster/NextEpoch.java",
                            "next.voting += Integer.signum(wanted - now.voting());",
                            "next.voting = wanted;"),
                    "ResizingTest",
                    "replicasThatMissAnEpochCannotLeadBesideThoseThatHaveIt"),
            new Case(
                    new PlantedBug(
                            "A reader keeps the lead",
                            "group/consensus/Handover.java",
                            "boolean suits = member.isReader(member.self)",
                            "boolean suits = member.self < 0"),
                    "ResizingTest",
                    "aReaderLeadsOnlyWhileNoOtherReplicaCan"),
            new Case(
                    new PlantedBug(
                            "A moved shard's ids start again",
                            "across/move/Arrivals.java",
                            "edit.raiseIds(parcel.ids());",
                            ""),
                    "ShardMoveTest",
                    "keysIdsTimersAndFailedMessagesGoWithIt"),
            new Case(
                    new PlantedBug(
                            "A move leaves timers behind", "across/move/ShardRows.java", "StateKeys.Space.TIMERS,", ""),
                    "ShardMoveTest",
                    "keysIdsTimersAndFailedMessagesGoWithIt"),
            new Case(
                    new PlantedBug(
                            "A copy goes on though its changes are lost",
                            "across/move/Copy.java",
                            "long height = from.isAtStart() ?",
                            "long height = from.next() != null ?"),
                    "ShardMoveTest",
                    "aKillAtAnyStepFinishesItOrUndoesIt"),
            new Case(
                    new PlantedBug(
                            "No other group hears of a move",
                            "across/move/Forwarding.java",
                            "tell(group, true); repeatAt",
                            "repeatAt"),
                    "ShardMoveTest",
                    "aGroupThatWasDownFindsTheShardWithoutItsOldGroup"),
            new Case(
                    new PlantedBug(
                            "The last rows of a table are not read again",
                            "updates/deploy/Reread.java",
                            "rows -> !rows.isEmpty(),",
                            "rows -> rows.size() == PAGE_ROWS,"),
                    "StoredDataTest",
                    "oneRowAmongManyKeepsOutAVersionThatCannotReadIt"),
            new Case(
                    new PlantedBug(
                            "A row is rewritten without its unknown fields",
                            "updates/block/UpdateRun.java",
                            "kept.replacedAt(type, row)",
                            "null"),
                    "EvolvingTypesTest",
                    "aFieldOutlivesARollbackAndAnUpdate"),
            new Case(
                    new PlantedBug(
                            "A renamed row loses its fields after a rollback",
                            "updates/block/UpdateRun.java",
                            "kept.noteDelete(type, row);",
                            ""),
                    "EvolvingTypesTest",
                    "soIsARowThatIsDeletedAndMadeAnewElsewhere"),
            new Case(
                    new PlantedBug(
                            "A message is passed on without its unknown fields",
                            "updates/block/KeptFields.java",
                            "if (task.letter() != null)",
                            "if (task == null)"),
                    "EvolvingTypesTest",
                    "andATimerAndAMessageThatTheOldVersionHandles"),
            new Case(
                    new PlantedBug(
                            "A doubtful item loses its fields after a rollback",
                            "group/catalog/RolledBackFields.java",
                            ".anyMatch(tags::contains)",
                            ".anyMatch(_ -> false)"),
                    "EvolvingTypesTest",
                    "anItemThatCannotBeToldIsRefusedUntilANewJarGivesTheFieldUp"),
            new Case(
                    new PlantedBug(
                            "A fence lets timers through", "updates/block/Transaction.java", "timed.add(posting);", ""),
                    "EvolvingTypesTest",
                    "notEvenANewLeaderAcceptsWhatAStricterDeploymentCouldNotRead"),
            new Case(
                    new PlantedBug(
                            "A refused deployment leaves its fences up",
                            "updates/submit/Deployer.java",
                            "refused = !refusals.isEmpty()",
                            "refused = false"),
                    "EvolvingTypesTest",
                    "aRefusedDeploymentLeavesNoFenceInAnyGroup"),
            new Case(
                    new PlantedBug(
                            "A message fails although its version is on its way",
                            "updates/mail/InboxJob.java",
                            "|| Candidates.hasOneFor(",
                            "|| !Candidates.hasOneFor("),
                    "EvolvingTypesTest",
                    "aMessageWithANewConstantWaitsForItsReceiversDeployment"),
            new Case(
                    new PlantedBug(
                            "A lost constant is not looked for in keys",
                            "app/TableType.java",
                            "|| !key.cannotRead(old.key).isEmpty()",
                            ""),
                    "EvolvingTypesTest",
                    "onlyAConstantThatIsStoredBlocksARollback"),
            new Case(
                    new PlantedBug(
                            "A field that returns is taken for a new one",
                            "codec/Evolution.java",
                            "|| !TypeShape.of(reader).equals(TypeShape.of(other))",
                            ""),
                    "StoredDataTest",
                    "oneRowAmongManyKeepsOutAVersionThatCannotReadIt"),
            new Case(
                    new PlantedBug(
                            "A deployment does not read messages again",
                            "updates/deploy/Reread.java",
                            "if (next.program().mayRefuseMessagesOf(running))",
                            "if (next == null)"),
                    "StoredDataTest",
                    "soDoesATimer"),
            new Case(
                    new PlantedBug(
                            "A constructor is not tried without its new fields",
                            "codec/Evolution.java",
                            "components[field.index()] = field.absent()",
                            "field.absent()"),
                    "StoredDataTest",
                    "aNewFieldMayNotBeRequiredEvenIfNothingIsStoredYet"),
            new Case(
                    new PlantedBug(
                            "A row that was unreadable before keeps out a fix",
                            "updates/lead/StoredDataCheck.java",
                            "old == null || whyUnreadable(read, old) == null",
                            "reason != null"),
                    "StoredDataTest",
                    "aRowThatIsUnreadableAlreadyKeepsOutNoFix"),
            new Case(
                    new PlantedBug(
                            "A removed table forgets its key's constants",
                            "group/catalog/LeftKeys.java",
                            "state.put(key, row.toBytes());",
                            ""),
                    "StoredDataTest",
                    "aTableReturnsOnlyWithTheOrderOfItsKeysConstants"),
            new Case(
                    new PlantedBug(
                            "A failed message is not kept",
                            "across/message/FailedMessages.java",
                            "state.put(failed.key(), row);",
                            ""),
                    "FailedMessagesTest",
                    "aFailedMessageOutlivesAPowerCutAndRunsOnceAfterTheFix"),
            new Case(
                    new PlantedBug(
                            "A retried message is still kept",
                            "across/message/FailedMessages.java",
                            "state.delete(failed.key());",
                            ""),
                    "FailedMessagesTest",
                    "aFailedMessageOutlivesAPowerCutAndRunsOnceAfterTheFix"),
            new Case(
                    new PlantedBug(
                            "A failure past the bound is dropped",
                            "across/message/FailedMessages.java",
                            "return false;",
                            "return true;"),
                    "FailedMessagesTest",
                    "pastItsBoundAFailureWaitsInItsQueueAndNoneIsLost"),
            new Case(
                    new PlantedBug(
                            "A full group looks no further than its window",
                            "across/message/Courier.java",
                            "if (stalled.wantedAfter() > 0)",
                            "if (stalled.wantedAfter() < 0)"),
                    "FailedMessagesTest",
                    "aDeleteRunsBehindMoreThanTheWindowHolds"),
            new Case(
                    new PlantedBug(
                            "A full group fails messages that are in nobody's way",
                            "updates/mail/InboxJob.java",
                            "if (search == null && !inTheWay) {",
                            "if (!inTheWay) { return fail(cut, message, e.failure()); } if (search == null) {"),
                    "FailedMessagesTest",
                    "aFullGroupKeepsItsQueueInOrderAndSaysWhyItWaits"),
            new Case(
                    new PlantedBug(
                            "A full group fails messages that are in the way of a delete",
                            "updates/mail/InboxJob.java",
                            "&& message.sequence() > skippedUpTo)",
                            "&& message.sequence() > skippedUpTo && makesRoom == 0)"),
                    "FailedMessagesTest",
                    "messagesThatOutgrowTheReserveWaitAndNoneOvertakesThem"),
            new Case(
                    new PlantedBug(
                            "Held timers stop their shard's later ones",
                            "updates/mail/DueTimers.java",
                            "frontier = timer.place().next();",
                            "if (!held.isEmpty()) { return; } frontier = timer.place().next();"),
                    "HeldTimersTest",
                    "theyHoldUpNoLaterTimerOfTheirShard"),
            new Case(
                    new PlantedBug(
                            "An update does not wait to hear that its reads are in order",
                            "updates/lead/UpdateAttempt.java",
                            "return verdict == Verdict.STAND;",
                            "return verdict != Verdict.RUN;"),
                    "OrderTest",
                    "anUpdateOfBThatReadsASeesTheFirst"),
            new Case(
                    new PlantedBug(
                            "Due timers fill their queue",
                            "updates/mail/DueTimers.java",
                            "1, MOST_QUEUED)",
                            "1_000_000, 1_000_000)"),
                    "TimerBacklogTest",
                    "aBacklogRefusesNoUpdateAndHoldsUpNoOtherAddressee"),
            new Case(
                    new PlantedBug(
                            "A timer that is set behind a backlog is missed",
                            "updates/mail/DueTimers.java",
                            "if (place.isBefore(frontier))",
                            "if (place.isBefore(Timer.Place.FIRST))"),
                    "TimerBacklogTest",
                    "aBacklogRefusesNoUpdateAndHoldsUpNoOtherAddressee"),
            new Case(
                    new PlantedBug(
                            "A timer waits for ever behind clients' messages",
                            "updates/mail/DueTimers.java",
                            ">= waiting.turnAfter()",
                            "< 0"),
                    "TimerBacklogTest",
                    "aQueueThatClientsKeepFullStillTakesTimers"),
            new Case(
                    new PlantedBug(
                            "A timer cannot be cancelled until it is sorted",
                            "across/message/TimerSorting.java",
                            "index < sorting.before",
                            "index < 0"),
                    "TimerBacklogTest",
                    "aKeyCancelsItsTimerAtEveryMomentOfASplit"),
            new Case(
                    new PlantedBug(
                            "A move leaves the counts of a timer's merged queue behind",
                            "across/move/ShardRows.java",
                            "StateKeys.Space.MERGED_QUEUES,",
                            ""),
                    "TimerBacklogTest",
                    "aShardThatIsMergedAwayAndComesBackElsewhereGoesOnCounting"),
            new Case(
                    new PlantedBug(
                            "A rejection past the bound is dropped",
                            "across/message/FailedMessages.java",
                            "return false;",
                            "return rejected;"),
                    "FailedMessagesTest",
                    "rejectionsThatFindNoRoomHoldTheirSenderBackAndNoneIsLost"),
            new Case(
                    new PlantedBug(
                            "A cancelled timer stays",
                            "across/message/Timer.java",
                            "state.delete(key(shard, new Decoder(due).varint(), id));",
                            ""),
                    "DelayedMessagesTest",
                    "anIdleClusterRingsOnTimeUnlessItWasCancelled"),
            new Case(
                    new PlantedBug(
                            "A timer fires early with another",
                            "updates/mail/TimerJob.java",
                            ", Long.MAX_VALUE);",
                            " + 100_000, Long.MAX_VALUE);"),
                    "DelayedMessagesTest",
                    "noneGoesEarlyWithAnother"));

    static Stream<Case> chosen() {
        return CASES.stream().filter(each -> each.bug().name().matches(System.getProperty("planted")));
    }

    @Test
    void everyBugStillHasItsPlaceAndItsScenario() {
        assertThat(CASES).allSatisfy(each -> {
            assertThat(each.bug().editedSource()).contains(each.bug().wrong());
            assertThat(Class.forName(each.className(), false, getClass().getClassLoader())
                            .getDeclaredMethods())
                    .anyMatch(method -> method.getName().equals(each.method()));
        });
    }

    /**
     * Shows that each scenario still catches its bug. It is off unless {@code -Dplanted} names some, because each is compiled and
     * run by itself. Run it after changing a rule or its scenario, and before a release. See "Planted bugs" in
     * journal/simulation.md.
     */
    @EnabledIfSystemProperty(named = "planted", matches = ".+", disabledReason = "it takes a minute")
    @ParameterizedTest(allowZeroInvocations = true)
    @MethodSource("chosen")
    void isCaught(Case planted, @TempDir Path scratch) throws Exception {
        try (URLClassLoader loader = planted.bug().plantIn(scratch)) {
            Class<?> scenario = loader.loadClass(planted.className());
            Constructor<?> constructor = scenario.getDeclaredConstructor();
            Method method = scenario.getDeclaredMethod(planted.method());
            constructor.setAccessible(true);
            method.setAccessible(true);
            Object test = constructor.newInstance();
            setUp(test, loader);

            assertThatThrownBy(() -> method.invoke(test))
                    .isInstanceOfSatisfying(InvocationTargetException.class, thrown -> {
                        assertThat(thrown.getCause()).isNotInstanceOf(LinkageError.class);
                        System.out.println("| " + planted + " | "
                                + thrown.getCause().toString().lines().limit(2).toList() + " |");
                    });
        }
    }

    /** Without this, a scenario would fail whether or not it caught its bug. */
    private static void setUp(Object test, ClassLoader loader) throws ReflectiveOperationException {
        var beforeEach = loader.loadClass(BeforeEach.class.getName()).asSubclass(Annotation.class);
        for (Method method : test.getClass().getDeclaredMethods()) {
            if (method.isAnnotationPresent(beforeEach)) {
                method.setAccessible(true);
                method.invoke(test);
            }
        }
    }
}
