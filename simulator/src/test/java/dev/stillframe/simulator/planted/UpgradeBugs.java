package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in upgrades with no pause. */
final class UpgradeBugs {
    private static final String GATE = "updates/control/Gate.java";
    private static final String PANEL = "updates/reproduce/Panel.java";
    private static final String UPGRADE = "VersionGateTest";
    private static final String DISPUTE = "DisputeOfReleasesTest";

    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "overlooks an old node",
                    GATE,
                    "newestVersion() < version",
                    "newestVersion() < 0",
                    UPGRADE,
                    "anyOneOldNodeKeepsTheGateShut"),
            bug(
                    "overlooks spares",
                    GATE,
                    "Standing answer = roll.answerOf(seat);",
                    "Standing answer = roll.answerOf(node.topology().isSpare(seat) ? node.self() : seat);",
                    UPGRADE,
                    "anyOneOldNodeKeepsTheGateShut"),
            bug(
                    "overlooks a node that is down",
                    GATE,
                    "obstacles.add(name + \" does not answer\");",
                    "return;",
                    UPGRADE,
                    "soDoesANodeThatIsDownThoughItLastRanTheNewRelease"),
            bug(
                    "raises the version before the row has the decision",
                    "updates/control/Controller.java",
                    "String refusal = gate.whyShut(version);",
                    "String refusal = gate.whyShut(version); if (refusal == null) { return gate.untilRaised(version); }",
                    UPGRADE,
                    "anUpgradeIsNeverRefusedOnceANodeHasTheVersion"),
            bug(
                    "lets a block enter its leader's newest version",
                    "runtime/node/Node.java",
                    "directory.version();",
                    "host.software().newestVersion();",
                    UPGRADE,
                    "nodesGoForwardAndBackUntilTheVersionRisesAndThenEveryGroupEntersIt"),
            bug(
                    "leaves the groups at the old version",
                    "updates/lead/BlockBuilder.java",
                    "version < node.clusterVersion()",
                    "version < Version.OLDEST",
                    UPGRADE,
                    "nodesGoForwardAndBackUntilTheVersionRisesAndThenEveryGroupEntersIt"),
            bug(
                    "settles a dispute of releases by a count",
                    PANEL,
                    "if (finding.kind() == Finding.Kind.OTHER_RELEASE",
                    "if (finding.kind() == null",
                    DISPUTE,
                    "theLeadersReleaseDoesNotWinByItsMajority"),
            bug(
                    "takes another release for a damaged replica",
                    "updates/reproduce/Rerun.java",
                    "proposal.release() == own.mark()",
                    "own != null",
                    DISPUTE,
                    "norIsALeaderOutvotedByTheOtherRelease"),
            bug(
                    "sends no skipped block again",
                    PANEL,
                    "secondOpinion.isExcused() ? 0 : secondOpinion.first(usual)",
                    "0",
                    DISPUTE,
                    "blocksThatComeOutTheSameLaterLeaveItOpen"),
            bug(
                    "forgets a difference at a restart",
                    "updates/reproduce/Objection.java",
                    "found.block().isEmpty() ? block : found.block()",
                    "block",
                    DISPUTE,
                    "soDoesOneThatANewerFollowerComputedLate"),
            bug(
                    "leaves the oldest skipped blocks until last",
                    "updates/reproduce/SkippedBlocks.java",
                    "byDigest.values(), OLDEST_AT_ONCE",
                    "byDigest.values(), 0",
                    DISPUTE,
                    "soDoesOneThatManyMoreBlocksHaveFollowed"),
            bug(
                    "keeps a difference on one disk",
                    "updates/reproduce/Objection.java",
                    "sibling != node.self()",
                    "sibling < 0",
                    DISPUTE,
                    "theGateStaysShutThoughEveryDiskIsLostInTurn"),
            bug(
                    "outvotes a follower of another release",
                    "updates/reproduce/Reproducer.java",
                    "kind() == Finding.Kind.DIFFERENT",
                    "kind() != Finding.Kind.SAME",
                    DISPUTE,
                    "aReplicaThatDiffersOnlyAfterTheBlockWasLoggedTakesTheLogsOutcome"));

    private UpgradeBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong, String test, String method) {
        return new ScriptedBug(new PlantedBug("An upgrade " + name, file, right, wrong), test, method);
    }
}
