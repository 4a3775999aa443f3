package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs that refuse a call which a healthy group owes an answer, or refuse it late. */
final class AvailabilityBugs {
    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "one group's scans do not give way to another's updates",
                    "runtime/node/Precedence",
                    "return rowBytes < MANY_ROW_BYTES",
                    "return rowBytes >= 0",
                    "UpdatesFirstTest",
                    "p8AnotherGroupOfASharedNodeLosesOnlyItsReadsOfManyRows"),
            bug(
                    "one group's flood refuses another's long reads",
                    "runtime/node/Precedence",
                    "return rowBytes < MANY_ROW_BYTES",
                    "return rowBytes < 0",
                    "UpdatesFirstTest",
                    "p8AnotherGroupOfASharedNodeLosesOnlyItsReadsOfManyRows"),
            bug(
                    "a voter copies every table for a few reads",
                    "reads/feed/ActingReader",
                    "refusedAt >= now - GAP_MICROS &&",
                    "",
                    "FallbackBudgetTest",
                    "aVoterThatCanFetchForAllItsReadsCopiesNothing"),
            bug(
                    "a voter takes the readers' place at once",
                    "reads/feed/ActingReader",
                    "now - absentSince < ABSENCE_MICROS",
                    "now < 0",
                    "FallbackBudgetTest",
                    "p11AVoterStandsInForReadersWithinABudgetAndFollowsFewGroups"),
            bug(
                    "a voter keeps the readers' place for good",
                    "reads/feed/ActingReader",
                    "return now < activeUntil;",
                    "return activeUntil > 0;",
                    "FallbackBudgetTest",
                    "onceTheReadersStayAwayAVoterServesAllFromItsOwnStoreUntilTheyAreBack"),
            bug(
                    "a voter never takes the readers' place",
                    "reads/feed/ActingReader",
                    "&& isAmongTheFirst()",
                    "&& now < 0",
                    "FallbackBudgetTest",
                    "onceTheReadersStayAwayAVoterServesAllFromItsOwnStoreUntilTheyAreBack"),
            bug(
                    "a reader that trails declines updates' reads",
                    "reads/read/RelayServer",
                    "work.isOfUpdate() ||",
                    "",
                    "LateFeedTest",
                    "soDoesOneWhoseFeedsTrailSoFarThatItTakesNoPages"),
            bug(
                    "a reader says what it waits for only when asked",
                    "reads/read/InquiryTask",
                    "lane.toReplica(() -> read.report.run());",
                    "",
                    "UnrelatedSilenceTest",
                    "oneThatNeedsItHoldsUpNoOther"),
            bug(
                    "an update's reads give up on a feed as soon as a page does",
                    "reads/read/LaneSource",
                    "terms.trail().forUpdate() ?",
                    "group < 0 ?",
                    "LateFeedTest",
                    "norDoesItFetchTheirRowsWhileItsFeedIsOverASecondLate"),
            bug(
                    "a leader drops a reader's late answers",
                    "reads/read/Relays",
                    " || trip.asker != null) {",
                    ") {",
                    "LateFeedTest",
                    "aReaderThatAnswersLateKeepsThemAll"),
            bug(
                    "an update's reads queue behind pages",
                    "reads/read/Intake",
                    "? ofUpdates : queued;",
                    "? queued : queued;",
                    "UpdatesFirstTest",
                    "anUpdatesReadsGoBeforeThePagesThatQueueOnAReader"),
            bug(
                    "a reader takes a late group for dead",
                    "reads/read/InquiryTask",
                    "isUnheard(group, inquiry.frame(), micros)",
                    "isUnheard(group, inquiry.frame(), 0)",
                    "LateFeedTest",
                    "aReaderKeepsUpdatesReadsWhileAGroupIsLate"),
            bug(
                    "a group is blamed for a deaf reader",
                    "reads/read/Inquiries",
                    "return excused;",
                    "return true;",
                    "LateFeedTest",
                    "p8AGroupThatOnlyTheReaderCannotHearFailsNoUpdate"),
            bug(
                    "a reader is blamed for a dead group",
                    "reads/read/Inquiries",
                    "return excused;",
                    "return false;",
                    "LateFeedTest",
                    "updatesThatReadADeadGroupFailAtOnceAndCostTheirLeaderNoRun"),
            bug(
                    "every update waits for readers that are long silent",
                    "reads/read/Inquiries",
                    "node.now() - outSince >= PATIENCE_MICROS ||",
                    "",
                    "LateFeedTest",
                    "aLeaderWhoseReaderStaysAwayRunsThemAllPromptly"),
            bug(
                    "a leader waits for readers that are dead",
                    "reads/read/Inquiries",
                    "|| reads.targets.areReadersDead()",
                    "",
                    "LateFeedTest",
                    "aLeaderWhoseReadersHaveDiedRunsThemAtOnce"),
            bug(
                    "a leader takes its updates' reads from a reader that falters",
                    "reads/read/Inquiries",
                    "!gone && !asked.hasLostPatience()",
                    "!gone && open < 0",
                    "LateFeedTest",
                    "aLeaderWhoseReaderFaltersRunsNoneOfItsUpdatesReads"),
            bug(
                    "a read that is ahead of the feed leaves compiled code",
                    "reads/chain/Chain",
                    "!host.source.awaitsFeed(group, state.terms)",
                    "group >= 0",
                    "LateFeedTest",
                    "aReadThatWaitsForTheFeedRunsAgainAsCompiledCode"),
            bug(
                    "a late block never goes to a third follower",
                    "updates/reproduce/Panel",
                    ".limit(hearing.rounds)",
                    ".limit(1)",
                    "LateReproducerTest",
                    "itGetsPastAWholeMinorityBeforeAnElectionWouldEnd"),
            bug(
                    "a late block goes to every follower",
                    "updates/reproduce/Panel",
                    ".limit(hearing.rounds)",
                    ".limit(voting)",
                    "LateReproducerTest",
                    "aLateBlockGoesToOneMoreFollower"),
            bug(
                    "a reply waits past its deadline for distant timekeepers",
                    "updates/lead/Replies",
                    "hold.endHold();",
                    "searchAt++;",
                    "ErasTest",
                    "p8NoUpdateThatAllowsASecondWaitsLongerForDistantTimekeepers"),
            bug(
                    "a moved call gives up on a silent group",
                    "reads/read/Relays",
                    "trip.silent.isEmpty() ?",
                    "true ?",
                    "LingeringCallsTest",
                    "itOutlastsAPause"),
            bug(
                    "a moved call that was lost is not sent again",
                    "reads/read/Relays",
                    "from, outcome == null);",
                    "from, true);",
                    "LingeringCallsTest",
                    "itIsSentAgainOnceALinkThatLostItHasHealed"),
            bug(
                    "each round of an update waits for silent readers",
                    "updates/lead/UpdateAttempt",
                    "::of, lastAsked,",
                    "::of, null,",
                    "FaultyReaderTest",
                    "anUpdateWaitsForReadersThatAreHeardLateInOnlyOneOfItsRounds"),
            bug(
                    "a reader keeps a proof that it cannot have signed",
                    "reads/read/ReadTask",
                    "(proving != null && isDueBack())",
                    "false",
                    "FaultyReaderTest",
                    "oneThatHearsItsLeaderAndTooFewOthersGivesARelayedProofBack"),
            bug(
                    "an update outwaits its deadline to be parsed",
                    "updates/submit/Parser",
                    "node.timers().isDue(firstDeadlineAt)",
                    "false",
                    "HeldWorkerTest",
                    "eachUpdateIsRefusedAtItsOwnDeadlineAndNeverRuns"),
            bug(
                    "a trailing replica holds back small updates",
                    "updates/lead/RepairPace",
                    "!copying &&",
                    "false &&",
                    "TrailingReplicaTest",
                    "p8NoSmallUpdateIsHeldBackForIt"),
            bug(
                    "quick reads use up the trickle",
                    "reads/fetch/FetchBudget",
                    "deposit == TRICKLED &&",
                    "false &&",
                    "FallbackBudgetTest",
                    "p8DepositsThatASlowGroupHasCostDoNotShutOutQuickReadsOfOthers"),
            bug(
                    "a search for timekeepers asks each node once",
                    "runtime/frame/EraSearch",
                    "search.askMoreOrAgain()",
                    "search.askMore()",
                    "ErasTest",
                    "twoGroupsThatReachNoOtherNodeAreReadTogetherSoonAfterTheirLinkHeals"));

    private AvailabilityBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong, String scenario, String test) {
        return new ScriptedBug(new PlantedBug("Availability: " + name, file + ".java", right, wrong), scenario, test);
    }
}
