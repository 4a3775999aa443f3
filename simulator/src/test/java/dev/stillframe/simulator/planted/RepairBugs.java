package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in self-repair. */
final class RepairBugs {
    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "repairs before its time",
                    "updates/control/Silences.java",
                    "node.limits().micros(Limit.REPAIR_AFTER_MS));",
                    "0);",
                    "nothingIsRepairedBeforeItsTime"),
            bug(
                    "counts the silence anew under each leader",
                    "updates/control/Silences.java",
                    "Math.max(own, rounds)",
                    "own",
                    "aNewLeaderGoesOnCountingTheSilence"),
            bug(
                    "ignores a hold",
                    "updates/control/Repairs.java",
                    "held.getAsBoolean()",
                    "process < 0",
                    "nothingIsRepairedDuringAHold"),
            bug(
                    "goes on though many nodes are silent",
                    "updates/control/Repairs.java",
                    "> working.size()",
                    "> 3 * working.size()",
                    "nothingIsRepairedWhileOverAThirdOfTheNodesAreSilent"),
            bug(
                    "goes on without a sound majority",
                    "updates/control/Repairs.java",
                    "groups, List.of(process)",
                    "List.of(), List.of(process)",
                    "nothingIsRepairedWithoutASoundMajority"),
            bug(
                    "trusts the controller's ears alone",
                    "updates/control/RollCall.java",
                    "its.missing() != suspectFor(seat)",
                    "seat < 0",
                    "aNodeThatOnlyTheControllerMissesStays"),
            bug(
                    "takes a spare in any zone",
                    "base/cluster/Mending.java",
                    "now.under(next).harmSince",
                    "now.harmSince",
                    "onlyASpareInTheRightZoneAndOnItsOwnHostWillDo"),
            bug(
                    "is agreed before the copy",
                    "updates/control/Copying.java",
                    "(recent ? told.request() == request : told.request() != 0)",
                    "true",
                    "theSpareHasItsCopyBeforeTheOldNodeStopsCounting"),
            bug(
                    "keeps its copy after a false alarm",
                    "replica/SpareCopies.java",
                    "checkpoints.close(kept,",
                    "checkpoints.close(true,",
                    "aFalseAlarmCostsNothingAndLeavesNoFiles"),
            bug(
                    "shuts a disk out that the others have not caught up with",
                    "updates/control/Fencing.java",
                    ": untilShunned(groups, processes)",
                    ": null",
                    "norDoesItBeforeGroupsCanRecordAnEviction"),
            bug(
                    "trusts a fence that lapses",
                    "updates/control/Fencing.java",
                    ">= Version.SEVEN",
                    "< 0",
                    "aNodeWhoseRepairIsStoredLateHelpsToAcknowledgeNothing"),
            bug(
                    "counts an evicted disk as a copy",
                    "replica/Copies.java",
                    "evicted == 0",
                    "evicted >= 0",
                    "norDoesOneWhoseMoveIsStoredLate"),
            bug(
                    "that is given up leaves the old disk evicted",
                    "across/change/Change.java",
                    "(moving || displacing)",
                    "displacing",
                    "aRepairThatIsGivenUpEndsItsEvictions"),
            bug(
                    "that is forbidden keeps its turn",
                    "updates/control/Repairs.java",
                    "forbiddenAt.put(goal, node.now());",
                    "",
                    "aNodeThatOnlyTheControllerMissesHoldsUpNoOtherRepair"),
            bug(
                    "waits for an addition",
                    "updates/control/Controller.java",
                    "return adds &&",
                    "return !adds &&",
                    "newNodesThatAreNeverStartedHoldUpNoRepair"),
            new ScriptedBug(
                    new PlantedBug(
                            "A repair waits for a vote that a lost node holds back",
                            "updates/control/Controller.java",
                            "if (transition.changesVotes()) {",
                            "if (base.epoch() < 0) {"),
                    "DeathsTest",
                    "aNodeDiesAsAVoteIsTakenAway"),
            bug(
                    "waits for the end of any change",
                    "updates/control/Controller.java",
                    "change.hasBegun() ? makeWay(change, process, work)",
                    "change.hasBegun() ? Wait.NEXT_STEP",
                    "newNodesThatAreNeverStartedHoldUpNoRepair"),
            bug(
                    "overlooks a hung journal",
                    "replica/DiskWatch.java",
                    "unsynced || ",
                    "",
                    "soIsTheControllersOwnNodeWithAHungJournal"),
            bug(
                    "takes a ping for work",
                    "updates/control/Silences.java",
                    "if (!brokenDown) {",
                    "if (from >= 0) {",
                    "soIsTheControllersOwnNodeWithAHungJournal"),
            bug(
                    "takes a node that has yet to start for lost",
                    "updates/control/Silences.java",
                    "everHeard.get(process) ||",
                    "process >= 0 ||",
                    "aNewReplicaThatIsStartedLateCostsNoSpare"),
            bug(
                    "drops a reader's role",
                    "base/cluster/NextEpoch.java",
                    "now.isReader(process) ?",
                    "process < 0 ?",
                    "aSpareTakesTheRoleOfAReader"));

    private RepairBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong, String method) {
        return new ScriptedBug(new PlantedBug("A repair " + name, file, right, wrong), "RepairTest", method);
    }
}
