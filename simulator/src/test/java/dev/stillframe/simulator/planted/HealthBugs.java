package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs that misjudge a slow node or a late group. */
final class HealthBugs {
    private static final String POOR_LINKS = "PoorLinksTest";

    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "a copy of an answered update hurries its group",
                    "updates/propose/Proposer",
                    "leading.replies().isAnswered(ticket)",
                    "ticket == null",
                    "ErasTest",
                    "copiesOfAnAnsweredUpdateDoNotHurryALateGroup"),
            bug(
                    "a late group hands its lead back",
                    "replica/Tenure",
                    "group.horizon.hasSlowRounds()",
                    "false",
                    "SlowTimekeepersTest",
                    "itsLeadReturnsOnlyOnceItIsPrompt"),
            bug(
                    "a ping that is still out counts for nothing",
                    "runtime/health/Neighbour",
                    "return awaited.isEmpty() ?",
                    "return now > 0 ?",
                    "dev.stillframe.core.runtime.health.NeighbourTest",
                    "norIfItIsOnlySilent"),
            bug(
                    "trips are judged by a fixed time",
                    "runtime/health/Health",
                    "3 * majorityTripMicros(now)",
                    "0 * majorityTripMicros(now)",
                    POOR_LINKS,
                    "whereAllLinksAreSlowNobodyIsDemoted"),
            bug(
                    "the longest stall excuses every trip",
                    "runtime/health/Neighbour",
                    "2 * usualStallMicros",
                    "2 * stalledMicros",
                    POOR_LINKS,
                    "soIsOneThatLagsBesideTwoDeadNodesWhileAllStallNowAndThen"),
            bug(
                    "constant stalls pass for a slow link",
                    "runtime/health/Neighbour",
                    "2 * usualStallMicros",
                    "0 * usualStallMicros",
                    POOR_LINKS,
                    "aNodeThatStandsStillNearlyAllTheTimeIsNotIll"),
            bug(
                    "a node that catches up is taken for ill",
                    "runtime/health/Health",
                    "catchingUp = now;",
                    "catchingUp = false;",
                    "NewcomersTest",
                    "aVoterIsNotTakenForIllWhileItCatchesUpUnlessThatTakesAMinute"),
            bug(
                    "a crowd ends with its leader",
                    "runtime/frame/Crowd",
                    "LINGER_MICROS = 2_000_000",
                    "LINGER_MICROS = 0",
                    "NewcomersTest",
                    "aCrowdOutlastsAChangeOfLeader"),
            bug(
                    "a reader relays while it rehearses",
                    "reads/feed/Feeds",
                    "filling || hasColdCode.getAsBoolean()",
                    "filling",
                    "NewcomersTest",
                    "aReaderStandsBackUntilItTakesCallsAndRelaysOnlyOnceItIsReady"),
            bug(
                    "one accuser is enough",
                    "runtime/health/Health",
                    "2 * accusers > neighbours.size() + 1",
                    "accusers > 0",
                    POOR_LINKS,
                    "neitherOneHiccupNorOneBadLinkMovesALeader"),
            bug(
                    "an ill leader is followed",
                    "group/consensus/Shunning",
                    "return member.nowMicros() < untilMicros;",
                    "return false;",
                    "dev.stillframe.core.group.consensus.IllLeaderTest",
                    "itsFollowersReplaceItWithoutItsHelp"),
            bug(
                    "an ill leader is shunned for good",
                    "group/consensus/Shunning",
                    "return member.nowMicros() < untilMicros;",
                    "return true;",
                    "dev.stillframe.core.group.consensus.IllLeaderTest",
                    "itIsFollowedAgainIfNoOtherCanBeElected"),
            bug(
                    "a doubted node is handed the lead",
                    "group/consensus/Handover",
                    "if (member.isDoubted(follower.replica))",
                    "if (follower.replica < 0)",
                    POOR_LINKS,
                    "itLeadsAgainOnlyOnceItHasBeenWellForAMinute"),
            bug(
                    "an ill timekeeper stays",
                    "runtime/frame/Canvass",
                    "!node.health().isDoubted(process)",
                    "process >= 0",
                    POOR_LINKS,
                    "anIllTimekeeperIsReplaced"),
            bug(
                    "slow timekeepers count as silent",
                    "runtime/frame/OrderGate",
                    "silentAt = heardAt + patienceMicros()",
                    "silentAt = 0",
                    "SlowTimekeepersTest",
                    "noPageWithoutATokenFailsWhileItSharesItsNodes"),
            bug(
                    "work outwaits its deadline for slow timekeepers",
                    "runtime/frame/OrderGate",
                    "hasty.add(new Haste(arrived, byMicros));",
                    "",
                    "dev.stillframe.core.runtime.frame.PledgeTest",
                    "p8WordsOfALeaderWhoseRoundsAreLostDoNotProlongItsPause"),
            bug(
                    "the era changes under a late group",
                    "runtime/frame/EraSearch",
                    "better != null && !isAnyGroupLate()",
                    "better != null",
                    "SlowTimekeepersTest",
                    "norIfItsNodesAreItsOwnAndOneIsATimekeeper"),
            bug(
                    "timekeepers are left for a moment's slowness",
                    "runtime/frame/EraSearch",
                    "horizon.isCrowded() ? DISTANT_FOR_MICROS : 0",
                    "0",
                    POOR_LINKS,
                    "timekeepersThatAreSlowForAMomentStay"),
            bug(
                    "nodes that fall ill together delay the next demotion",
                    "runtime/health/Verdicts",
                    "!fellIllTogether",
                    "process >= 0",
                    "dev.stillframe.core.runtime.health.VerdictsTest",
                    "nodesThatFallIllTogetherDoNotDelayTheNextDemotion"),
            bug(
                    "a crowd of reads takes fetched rows in the place of its feed's",
                    "reads/fetch/HeldBatches",
                    "line.size() > FEW",
                    "line.size() < 0",
                    "LateFeedTest",
                    "soDoesACrowdOfThemThoughAReplicaAnswersSoonerThanTheFeed"),
            bug(
                    "a lost group is reported as overload",
                    "runtime/frame/Cover",
                    "return all.count() > 1",
                    "return all.count() < 1",
                    "LateGroupTest",
                    "aFloodOfPagesThatNeedALostGroupIsToldSo"));

    private HealthBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong, String scenario, String test) {
        return new ScriptedBug(new PlantedBug("Health: " + name, file + ".java", right, wrong), scenario, test);
    }
}
