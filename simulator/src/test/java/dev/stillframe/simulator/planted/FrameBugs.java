package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in frames and time. */
final class FrameBugs {

    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Time: timers go by the leader's clock between polls",
                            "runtime/time/AgreedTime.java",
                            "Math.min(micros, reachedMicros)",
                            "micros"),
                    "WallClockTest",
                    "aLeaderWhoseClocksLeapBetweenPollsFiresNoTimerEarly"),
            new ScriptedBug(
                    new PlantedBug(
                            "Late group: reads keep to the last whole frame for the whole staleness limit",
                            "runtime/frame/LastCompleteFrame.java",
                            "nowMicros - mostAgeMicros",
                            "Long.MIN_VALUE"),
                    "LateGroupTest",
                    "readsKeepToTheLastWholeFrameButNotAgainstATokenOrForLong"),
            new ScriptedBug(
                    new PlantedBug(
                            "Overload: a reader that trails says that it is ready",
                            "runtime/frame/Frames.java",
                            "trails = outrun > live.count() / 4;",
                            "trails = outrun < 0;"),
                    "FallbackBudgetTest",
                    "p11AReaderThatTrailsSaysSoAndRefusesAtOnceWhatItWouldHaveToFetch"),
            new ScriptedBug(
                    new PlantedBug(
                            "Scale: questions about late frames have no budget",
                            "runtime/frame/Questions.java",
                            "BUDGET_MICROS = 8_000",
                            "BUDGET_MICROS = 0"),
                    "LateFramesTest",
                    "aReaderAsksWithinItsBudgetAndStillAnswers"),
            new ScriptedBug(
                    new PlantedBug(
                            "Scale: every node gets the whole table",
                            "runtime/frame/Briefs.java",
                            "horizon.sections().count() == 1",
                            "horizon.sections().count() > 0"),
                    "dev.stillframe.simulator.scale.SteadyLoadTest",
                    "aGroupSendsNoMoreInALargeClusterThanInASmallOne"),
            new ScriptedBug(
                    new PlantedBug(
                            "Scale: every leader chases a dead group as a hub does",
                            "runtime/frame/Chase.java",
                            "hubIsHeard ? patience * horizon.sections().count() : patience",
                            "patience"),
                    "LateFramesTest",
                    "aDeadGroupIsSoughtMostlyByTheHubs"),
            new ScriptedBug(
                    new PlantedBug(
                            "Time: a timer does not wait for the majority",
                            "runtime/time/AgreedTime.java",
                            "return timers.now() + offset;",
                            "return clock.now() + skewMicros;"),
                    "WallClockTest",
                    "oneFastClockMakesNoTimerEarlyAndNeverTurnsTheTimeBack"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pace: every crowd is dense",
                            "runtime/frame/Horizon.java",
                            "return Crowd.withMicrosLeft(table.crowdedUntil() - node.clock().now());",
                            "return node.clock().now() < table.crowdedUntil() ? Crowd.DENSE : Crowd.NONE;"),
                    "BlockIntervalTest",
                    "itFollowsTheRateUpAndDown"),
            new ScriptedBug(
                    new PlantedBug(
                            "A leader goes on giving its messages to a hub that loses them",
                            "runtime/frame/Rides.java",
                            "node.now() < distrustedUntil",
                            "distrustedUntil < 0"),
                    "RidesTest",
                    "aLeaderThatCannotReachItsHubGoesWithout"),
            new ScriptedBug(
                    new PlantedBug(
                            "A short suspension does not age the anchors",
                            "runtime/frame/Frames.java",
                            "stalenessMicros + lostMicros",
                            "stalenessMicros"),
                    "OrderTest",
                    "aSuspensionTooShortToBeAJumpCountsTowardTheStalenessLimit"));

    private FrameBugs() {}
}
