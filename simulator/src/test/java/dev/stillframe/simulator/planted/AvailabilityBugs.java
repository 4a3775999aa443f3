package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs that refuse a call which a healthy group owes an answer, or refuse it late. */
final class AvailabilityBugs {
    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "a read that is ahead of the feed leaves compiled code",
                    "reads/chain/Chain",
                    "!host.source.awaitsFeed(group, state.terms.frame())",
                    "group >= 0",
                    "LateFeedTest",
                    "aReadThatWaitsForTheFeedRunsAgainAsCompiledCode"),
            bug(
                    "a late block never goes to a third follower",
                    "updates/reproduce/Panel",
                    "int left = hearing.rounds;",
                    "int left = Math.min(1, hearing.rounds);",
                    "LateReproducerTest",
                    "itGetsPastAWholeMinorityBeforeAnElectionWouldEnd"),
            bug(
                    "a late block goes to every follower",
                    "updates/reproduce/Panel",
                    "int left = hearing.rounds;",
                    "int left = hearing.rounds * voting;",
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
                    "trip.silent.isEmpty() ||",
                    "true ||",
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
                    "lastAsked.hasMetSilentReader()",
                    "false",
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
