package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in rehearsals, and in the sample of reads that they use. */
final class RehearsalBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a former reader never ends its own",
                            "reads/read/Rehearsal.java",
                            ": stage != Stage.OVER;",
                            ": stage != Stage.OVER && node.settings().isReader();"),
                    "RehearsalSamplesTest",
                    "aNodeThatStopsBeingAReaderWhileItHoldsASampleBecomesReady"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a reader that has a sample waits to have asked for it",
                            "reads/read/Rehearsal.java",
                            "hasRows && hasHeard",
                            "hasRows && hasHeard && asks > 0"),
                    "RehearsalSamplesTest",
                    "aSampleThatComesBeforeTheFirstQuestionIsRehearsed"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: its lane shares what the clients' lanes have",
                            "reads/read/ReleaseRehearsal.java",
                            "new Intake(reads, context,",
                            "new Intake(reads, reads.context,"),
                    "ReleaseRehearsalTest",
                    "aBusyReaderRunsTheNewVersionBeforeTheSwitchAndNoClientCanTell"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: the new release's lines are logged",
                            "reads/read/ReleaseRehearsal.java",
                            "ServiceLog.SILENT",
                            "node.host().serviceLog()"),
                    "ReleaseRehearsalTest",
                    "aBusyReaderRunsTheNewVersionBeforeTheSwitchAndNoClientCanTell"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a deployer waits for no reader",
                            "updates/submit/Deployer.java",
                            "if (anyRuns) {",
                            "if (false) {"),
                    "ReleaseRehearsalTest",
                    "aBusyReaderRunsTheNewVersionBeforeTheSwitchAndNoClientCanTell"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a read runs amid the switch",
                            "reads/read/SwitchWatch.java",
                            "return mixed && now < waitsUntil;",
                            "return false;"),
                    "ReleaseRehearsalTest",
                    "aReadAtAFrameAmidTheSwitchWaitsForALaterOneAndStaysCompiled"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: the new release gets all reads at once",
                            "runtime/frame/Frames.java",
                            "hasFreshCode = framesWithFreshCode;",
                            ""),
                    "ReleaseRehearsalTest",
                    "readsWithNoTokenMoveToTheNewVersionByDegreesAndNoneWaits"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: the old release refuses a new field",
                            "runtime/frame/LastCompleteFrame.java",
                            "ofOldRelease = hasFreshCode;",
                            ""),
                    "ReleaseRehearsalTest",
                    "afterTheDeploymentTheOldVersionAnswersNoCallWithItsTokenAndRefusesNoneThatTheNewOneTakes"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a reader with no sample spins",
                            "reads/read/ReleaseRehearsal.java",
                            "turn. current.pace.giveWay(node.now());",
                            "turn."),
                    "ReleaseRehearsalTest",
                    "aReaderRestsWhileItWaitsForASample"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: the switch finds no catalog ready",
                            "reads/read/ReleaseRehearsal.java",
                            "reads.catalogs.expect(current.release);",
                            ""),
                    "ReleaseRehearsalTest",
                    "aReadAtAFrameAmidTheSwitchWaitsForALaterOneAndStaysCompiled"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a rollback waits as long as any deployment",
                            "updates/submit/Deployer.java",
                            "reserved.stream().anyMatch(Reserved::rollback)",
                            "false"),
                    "ReleaseRehearsalTest",
                    "aReaderThatNeverWarmsDelaysADeploymentByThirtySecondsAndARollbackByUnderFive"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a deployer ignores those who wait for it",
                            "updates/deploy/TurnWait.java",
                            "queueing.noteWaiter();",
                            ""),
                    "ReleaseRehearsalTest",
                    "aRollbackCutsShortTheRehearsalOfAnotherDeployment"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a silent reader is waited for",
                            "updates/submit/Cues.java",
                            "node.now() - at >= SILENCE_MICROS",
                            "false"),
                    "ReleaseRehearsalTest",
                    "aDeadReaderIsNotWaitedFor"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: it outlasts its deployer",
                            "reads/read/ReleaseRehearsal.java",
                            "node.timers().isDue(current.lapsesAt)",
                            "false"),
                    "ReleaseRehearsalTest",
                    "aRehearsalEndsWithItsDeployer"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a deployment leaves the sample on disk",
                            "reads/read/SampleFile.java",
                            " || !releases.equals(running)",
                            ""),
                    "RehearsalSamplesTest",
                    "aReaderThatMissedADeploymentDeletesItsSampleUnused"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a deployment leaves the sample in memory",
                            "reads/read/Reads.java",
                            "context.recent().forget();",
                            ""),
                    "RehearsalSamplesTest",
                    "aDeploymentDeletesTheSampleSinceItMayEraseData"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: reads of the old release are sampled after the switch",
                            "reads/read/RecentReads.java",
                            "keepsFrom = node.now() +",
                            "keepsFrom = node.now() + 0 *"),
                    "RehearsalSamplesTest",
                    "aDeploymentDeletesTheSampleSinceItMayEraseData"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: the file never expires",
                            "reads/read/SampleFile.java",
                            "node.now() >= expiresAt",
                            "false"),
                    "RehearsalSamplesTest",
                    "noReadIsKeptForOverTenMinutes"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a read in memory never expires",
                            "reads/read/RecentReads.java",
                            "samples.element().at() > KEPT_MICROS",
                            "samples.element().at() > Long.MAX_VALUE"),
                    "RehearsalSamplesTest",
                    "noReadIsKeptForOverTenMinutes"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a reader is ready before it has carried its share",
                            "replica/Statuses.java",
                            "!protocols.reads.rehearsal().isSettling()",
                            "true"),
                    "RehearsalSamplesTest",
                    "whileAnotherServesAReaderIsReadyOnlyAfterItHasCarriedItsShare"),
            new ScriptedBug(
                    new PlantedBug(
                            "Rehearsal: a reader takes its time though no other serves",
                            "reads/read/Reads.java",
                            "rehearsal.linkDown(peer);",
                            ""),
                    "RehearsalSamplesTest",
                    "aReaderIsReadyAtOnceWhenTheOneThatServedMeanwhileDies"));

    private RehearsalBugs() {}
}
