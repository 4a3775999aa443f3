package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in the stop for a final backup. */
final class MemberBugs {
    private static final String MAIL = "messagesAndTimersWaitForTheRestoredClusterAndRunOnceThere";

    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Stop: a stopped group runs updates",
                            "updates/lead/BlockBuilder.java",
                            "stopped = FinalStop.isIn(run.state());",
                            "stopped = false;"),
                    "FinalStopTest",
                    "updatesAreRefusedAcrossRestartsAndRetriesGetTheirReplies"),
            new ScriptedBug(
                    new PlantedBug(
                            "Stop: a stopped group handles messages",
                            "updates/propose/UntilStopped.java",
                            "return new UntilStopped(job, null, leading.node().group(), false);",
                            "return job;"),
                    "FinalStopTest",
                    MAIL),
            new ScriptedBug(
                    new PlantedBug(
                            "Stop: the restored cluster is stopped too",
                            "across/backup/Restoration.java",
                            "FinalStop.forget(draft);",
                            ""),
                    "FinalStopTest",
                    MAIL),
            new ScriptedBug(
                    new PlantedBug(
                            "Stop: a stopped group takes a new release",
                            "updates/propose/UntilStopped.java",
                            " || repeatsDeployment(cut)",
                            " || ticket != null"),
                    "FinalStopTest",
                    "anOperatorsChangesAreRefusedToo"));

    private MemberBugs() {}
}
