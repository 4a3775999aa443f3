package dev.stillframe.simulator.planted;

import java.util.List;

/** The bugs in watches. Random seeds must catch those that {@code probe} can meet, and a scenario each of the others. */
final class WatchBugs {
    static final List<ScriptedBug> ALL = List.of(
            bySeeds(bug("a changed row is missed", "reads/watch/ChangeTracker", "queue.want(footprint.marks());", "")),
            bySeeds(bug(
                    "a change that came during the run is missed",
                    "reads/watch/ChangeTracker",
                    "unchanged &= freshness.holds(mark, frame, footprint.stops());",
                    "")),
            bySeeds(bug(
                    "a change within a range is missed",
                    "reads/store/ChangeStamps",
                    "else if (countedBytes(grain, length) <= length)",
                    "else if (grain == ROW_GRAIN)")),
            bySeeds(bug(
                    "a frame is said to stay fresh for too long",
                    "runtime/frame/Frames",
                    "+ lasting.spareMicros()",
                    "+ stalenessMicros / 4 * 3")),
            inCase(
                    "aDeploymentChangesAnAnswerWhoseRowsAreTheSame",
                    bug(
                            "a deployment is missed",
                            "reads/store/ChangeQueue",
                            "if (table == Table.DEPLOYMENT)",
                            "if (table > Table.SKEW)")),
            inCase(
                    "aChangeThatTheFeedMissedIsNotMissedByAWatch",
                    bug(
                            "a gap in the feed is missed",
                            "reads/store/GroupRows",
                            "ChangeQueue.stopped(store, number);",
                            "")),
            inCase(
                    "anAtomicUpdateShowsWhileItsRowIsStillLent",
                    bug(
                            "a loan is missed",
                            "reads/store/ChangeQueue",
                            "if (table < 0)",
                            "if (table < 0 && table != dev.stillframe.core.group.lent.Loan.MARKS)")),
            inCase(
                    "aReadWithNoRecordIsRunAgain",
                    bug("the time stands still", "reads/reuse/Dependencies", "untraceable = true;", "")));

    private WatchBugs() {}

    private static PlantedBug bug(String name, String file, String right, String wrong) {
        return new PlantedBug("Watch: " + name, file + ".java", right, wrong);
    }

    private static ScriptedBug bySeeds(PlantedBug bug) {
        return new ScriptedBug(bug, "dev.stillframe.simulator.run.WatchRunTest", "seedsWithWatchersKeepEveryPromise");
    }

    private static ScriptedBug inCase(String test, PlantedBug bug) {
        return new ScriptedBug(bug, "WatchTest", test);
    }
}
