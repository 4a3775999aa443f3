package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in what spares a busy voter. */
final class StrainBugs {
    private static final String INTERVAL = "theIntervalFollowsTheReproducersNode";

    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "a busy follower is not heard",
                    "group/certify/Pulses",
                    "Math.max(most, report.busyPercent())",
                    "0",
                    INTERVAL),
            bug(
                    "any slow follower slows all",
                    "group/certify/Pulses",
                    "(chosen & 1 << replica) != 0",
                    "true",
                    "aNodeThatNoBlockWaitsForSlowsNobody"),
            bug(
                    "each turn applies a sample's blocks again",
                    "updates/reproduce/Reproducer",
                    "jobs.submit(new ApplyJob(",
                    "running = false; jobs.submit(new ApplyJob(",
                    "aSlowFollowerAppliesWhatASampleNeedsOnlyOnce"),
            bug("the interval never shortens", "updates/propose/Strain", "asked.thinner()", "asked", INTERVAL),
            bug(
                    "a stalled leader gets every command again",
                    "updates/submit/Submissions",
                    "copies.hasRoom(node.now())",
                    "true",
                    "aLeaderThatStallsGetsFewSecondCopiesOfWhatWaitsForIt"),
            bug(
                    "a lost command is taken to be queued",
                    "updates/submit/Submissions",
                    "submission.sends == 1 &&",
                    "false &&",
                    "whatALinkHasLostIsSentAgainOnceLaterUpdatesAreSettled"));

    private StrainBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong, String test) {
        return new ScriptedBug(new PlantedBug("Strain: " + name, file + ".java", right, wrong), "StrainTest", test);
    }
}
