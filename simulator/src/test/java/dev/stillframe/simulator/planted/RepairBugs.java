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
                    "now.groupNumbers(), process",
                    "List.of(), process",
                    "nothingIsRepairedWithoutASoundMajority"),
            bug(
                    "trusts the controller's ears alone",
                    "updates/control/Repairs.java",
                    "its.missing() != process",
                    "process < 0",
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
                    "told.request() == request",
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
                    "updates/control/Controller.java",
                    "work.fencing().untilDone(goal.process())",
                    "null",
                    "aNodeThatReturnsOnceItsRepairIsAgreedCommitsNothingThatOnlyOneOtherHolds"),
            bug(
                    "waits for ever for a lost spare",
                    "updates/control/RollCall.java",
                    "return isSilent(seat)",
                    "return seat < 0",
                    "aSpareThatIsLostAsItTakesOverIsRepairedInItsTurn"),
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
