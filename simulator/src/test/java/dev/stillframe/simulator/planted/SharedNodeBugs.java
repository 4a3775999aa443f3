package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in nodes that hold replicas of many groups. */
final class SharedNodeBugs {
    private static final String SCENARIO = "SharedNodesTest";
    private static final String LEADS = "BusyLeadsTest";

    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "starvation is taken for slow links",
                    "runtime/health/Neighbour",
                    "+ 2 * stalledMicros",
                    "",
                    SCENARIO,
                    "aNodesLinksAreNotJudgedWhileItIsStarved"),
            bug(
                    "a lagging node is handed the lead",
                    "group/consensus/Handover",
                    "FAR_MICROS = 50_000",
                    "FAR_MICROS = 5_000_000",
                    "dev.stillframe.core.group.consensus.ElectionTest",
                    "theLeadIsNotHandedBackOverSlowLinks"),
            bug(
                    "a new leader waits to be asked",
                    "replica/HostedReplica",
                    "owner.contacts.announce(seat(), term);",
                    "",
                    SCENARIO,
                    "aReaderHearsOfANewLeaderBeforeItsFirstBlock"),
            bug(
                    "a failed replica's followers wait for its silence",
                    "replica/NodeReplicas",
                    "life.run(replica -> replica.linkDown(from));",
                    "",
                    SCENARIO,
                    "theFollowersOfAFailedReplicaHearOfItAtOnce"),
            bug(
                    "leads stay scattered",
                    "group/consensus/Handover",
                    "(member.isHeld() &&",
                    "(!member.isHeld() &&",
                    SCENARIO,
                    "leadsAndReproducersThatFaultsHaveScatteredGatherAgain"),
            bug(
                    "reproducers stay scattered",
                    "updates/reproduce/Panel",
                    "sampled |= beginTrial(proposal);",
                    "",
                    SCENARIO,
                    "leadsAndReproducersThatFaultsHaveScatteredGatherAgain"),
            bug(
                    "a reader's role is lost when its replicas move",
                    "base/cluster/NextEpoch",
                    "for (int reader : now.readers())",
                    "for (int reader : List.<Integer>of())",
                    SCENARIO,
                    "replicasMoveThroughEveryLayoutAndPowerCutsLoseNoUpdate"),
            bug(
                    "each group is led from another node",
                    "base/cluster/Topology",
                    "++ / MOST_LED_TOGETHER",
                    "++",
                    SCENARIO,
                    "oneNodeLeadsAllGroupsAndTheirBatchesTravelTogether"),
            bug(
                    "each batch travels alone",
                    "runtime/link/Bundles",
                    "FULL_BYTES = 60 << 10",
                    "FULL_BYTES = 1",
                    SCENARIO,
                    "oneNodeLeadsAllGroupsAndTheirBatchesTravelTogether"),
            bug(
                    "a failed replica ends its node",
                    "replica/HostedReplica",
                    "if (!held) {",
                    "if (held) {",
                    SCENARIO,
                    "aGroupWhoseEveryReplicaFailsStopsNoNeighbourAndComesBackWhole"),
            bug(
                    "a damaged page ends the node",
                    "replica/SeatHost",
                    "life.equals(node.own())",
                    "node != null",
                    SCENARIO,
                    "aDamagedPageEndsOnlyItsReplicaWhichIsThenRepaired"),
            bug(
                    "all leads return at once",
                    "group/consensus/Handover",
                    "member.placeOnNode() *",
                    "0 *",
                    SCENARIO,
                    "leadsReturnToANodeOneAtATime"),
            bug(
                    "budgets stay when a group is added",
                    "replica/NodeReplicas",
                    "life.settings().resize(nodeHost.settingsOf(life.seat(), later));",
                    "",
                    SCENARIO,
                    "aNodeThatGainsAGroupShrinksTheBudgetsOfItsRunningReplicas"),
            bug(
                    "timeouts ignore starvation",
                    "group/consensus/RaftMember",
                    "+ 2 * lateMicros",
                    "+ 100_000",
                    "dev.stillframe.core.group.consensus.ElectionTest",
                    "starvedMachinesSoonStopElectingThoughEachLeaderPausesLongest"),
            bug(
                    "a busy link hides a leader",
                    "replica/NodeReplicas",
                    "length >= Bundles.FULL_BYTES",
                    "length < 0",
                    SCENARIO,
                    "otherGroupsBytesStandInForHeartbeatsButNotForEver"),
            bug(
                    "scattered leads stay away",
                    "group/consensus/Raft",
                    "? Timing.BRIEF_RELUCTANCE_MICROS",
                    "? Timing.LEADERS_RELUCTANCE_MICROS",
                    SCENARIO,
                    "aSaturatedNodeShedsAllLeadsButOneAndTakesThemBackOnlyOnceTheyFit"),
            bug(
                    "leads return to a node that has no room for them",
                    "group/certify/Certifier",
                    "return heirs != 0 &&",
                    "return heirs < 0 &&",
                    SCENARIO,
                    "shedLeadsStayAwayWhileOneNodeCouldNotDoTheWorkOfBoth"),
            bug(
                    "leads: the successor never leads",
                    "replica/Understudy",
                    "settled && lendOne(groups)",
                    "false",
                    LEADS,
                    "theSuccessorLeadsOneGroupAtATimeUntilItIsWarmAndTheNextReproducesThat"),
            bug(
                    "leads: a lent one finds no room",
                    "replica/Tenure",
                    "raft.term() == lentTerm ? 0 :",
                    "false ? 0 :",
                    LEADS,
                    "aLentLeadReturnsThoughBothNodesAreOverHalfBusy"),
            bug(
                    "leads: they return in a crowd",
                    "replica/Understudy",
                    "putFirst(first)",
                    "putFirst(Raft.AS_PREFERRED)",
                    LEADS,
                    "afterAFreezeTheLeadsMoveOnceAndReturnOnlyWhenTheCrowdHasGone"),
            bug(
                    "leads: every node has its turn",
                    "group/consensus/Succession",
                    "TAKING_TURNS = 3",
                    "TAKING_TURNS = 9",
                    LEADS,
                    "aRollingRestartPassesTheLeadsAmongTheFirstThreeNodes"),
            bug(
                    "leads: a cold winner keeps them",
                    "group/consensus/Handover",
                    "now < outOfTurnUntilMicros",
                    "false",
                    LEADS,
                    "aColdNodeThatWinsByALongerLogPassesTheLeadsStraightOn"),
            bug(
                    "leads: a cold separate node takes one",
                    "replica/Tenure",
                    "return isBusy();",
                    "return false;",
                    LEADS,
                    "aSeparateNodeThatHasRestartedIsHandedTheLeadOnlyWhenTheCrowdHasGone"),
            bug(
                    "leads: the line changes before an upgrade",
                    "replica/Tenure",
                    ">= Version.SEVEN",
                    ">= 0",
                    LEADS,
                    "untilAnUpgradeSharedNodesKeepToTheLineThatTheLastReleaseKnows"),
            bug(
                    "leads: a starved node keeps them",
                    "replica/LeadShedding",
                    "STARVED_PERCENT = 40",
                    "STARVED_PERCENT = 0",
                    LEADS,
                    "aNodeThatIsStarvedOfCoresHandsAllItsLeadsToTheNext"),
            bug(
                    "leads: full cores scatter them",
                    "replica/LeadShedding",
                    "FULL_PERCENT = 90",
                    "FULL_PERCENT = 0",
                    LEADS,
                    "noLeadMovesWhileEveryNodeWaitsForCores"),
            bug(
                    "leads: each group elects by itself",
                    "replica/JointElections",
                    "SILENT_MICROS = 120_000",
                    "SILENT_MICROS = 9_000_000",
                    LEADS,
                    "groupsThatWouldWaitLongerFollowTheFirstToReplaceASilentNode"),
            bug(
                    "leads: an election sends pages to voters",
                    "reads/read/RelayTargets",
                    "SPARING_MICROS = 1_500_000",
                    "SPARING_MICROS = 0",
                    LEADS,
                    "readsThatAreStuckForAnElectionAreOfferedToNoVoter"),
            bug(
                    "leads: a deposed leader runs reads",
                    "updates/propose/Proposer",
                    "leading.inquiries().abdicate();",
                    "",
                    LEADS,
                    "aLeaderThatWakesDeposedRunsNoneOfItsUpdatesReads"),
            bug(
                    "leads: a stopping node chooses the longest log",
                    "group/consensus/Handover",
                    ".thenComparingInt(follower -> -member.rank(follower.replica))",
                    ".thenComparingLong(Progress::matchIndex).thenComparingInt(follower -> -member.rank(follower.replica))",
                    LEADS,
                    "aStoppingNodeWaitsForTheNextInLine"),
            bug(
                    "a thinned height skips the one before",
                    "group/ledger/Thinning",
                    "open.withoutState(window.get(index - 1), ",
                    "open.withoutState(window.getFirst(), ",
                    "dev.stillframe.core.group.ledger.LedgerTest",
                    "olderHeightsKeepFewStatesAndWorkOutTheOthersAgain"),
            bug(
                    "merged keys go with the first of them",
                    "updates/block/Receipts",
                    "time = Math.max(time, ReceiptBatch.timeOf(row.value()));",
                    "time = ReceiptBatch.timeOf(rows.getFirst().value());",
                    "dev.stillframe.core.updates.block.ReceiptsTest",
                    "keysThatComeOneInABlockAreMergedAndKeepAllOfTheirReceipts"),
            bug(
                    "a saturated node keeps its leads",
                    "replica/LeadShedding",
                    "i > 0 &&",
                    "i < 0 &&",
                    SCENARIO,
                    "aSaturatedNodeShedsAllLeadsButOneAndTakesThemBackOnlyOnceTheyFit"),
            bug(
                    "a saturated node sheds its leads on a busy one",
                    "group/certify/Certifier",
                    "MOST_PERCENT_OF_HEIR = 60",
                    "MOST_PERCENT_OF_HEIR = 101",
                    SCENARIO,
                    "aNodeThatIsBusyThoughNotSaturatedIsPassedOver"),
            bug(
                    "two lives share a disk",
                    "replica/SeatHost",
                    "return jobs == 0 && !lease.isInUse();",
                    "return true;",
                    "SeatRelaunchTest",
                    "theNextLifeWaitsForTheLastOnesCheckpoint"),
            bug(
                    "a failing replica restarts every second",
                    "replica/Relaunches",
                    "2 * last.micros()",
                    "last.micros()",
                    SCENARIO,
                    "oneThatKeepsFailingPausesForLongerEachTime"),
            bug(
                    "reads of a held group are rationed",
                    "reads/read/ReadTask",
                    "|| staysInHeldGroup()",
                    "",
                    SCENARIO,
                    "readsThatStayInOneGroupAreNotRationedWhileTheReadersAreDown"),
            bug(
                    "a removed replica runs on",
                    "replica/NodeReplicas",
                    "end(life, null);",
                    "",
                    SCENARIO,
                    "aRunningNodeStartsAnAddedGroupsReplicaAndEndsARemovedOne"),
            bug(
                    "a deadly call gets a second node",
                    "group/work/Quarantine",
                    "node.topology().isHeld(node.self())",
                    "node.self() < 0",
                    "SuspectedUpdatesTest",
                    "oneUnderWhichASharedNodeHasDiedIsNotHandedToASecondForAMinute"),
            bug(
                    "any process speaks for any seat",
                    "runtime/link/Bundles",
                    "&& topology.holderOf(from) == process",
                    "",
                    "dev.stillframe.core.runtime.link.BundlesTest",
                    "aProcessSpeaksOnlyForTheSeatsThatItHolds"));

    private SharedNodeBugs() {}

    private static ScriptedBug bug(
            String name, String file, String right, String wrong, String scenario, String method) {
        return new ScriptedBug(new PlantedBug("Shared node: " + name, file + ".java", right, wrong), scenario, method);
    }
}
