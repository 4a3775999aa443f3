package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in the controller. */
final class ControllerBugs {
    private static final String CONTROLLER = "updates/control/Controller.java";
    private static final String ANNOUNCEMENT = "updates/control/Announcement.java";
    private static final String VACATING = "updates/control/Vacating.java";

    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "gives a vote to a replica that is not ready",
                    CONTROLLER,
                    "return transition.changesVotes()",
                    "return transition.changesVotes() && next.epoch() < 0",
                    "aReplicaThatHasNotStartedGetsNoVoteAndTheGrowthCanBeUndone"),
            bug(
                    "announces votes without looking again",
                    "updates/control/RollCall.java",
                    "since = node.now();",
                    "since = 0;",
                    "aVoteThatWasAgreedIsHeldBackWhenAReplicaIsLostJustThen"),
            bug(
                    "changes votes before the last change has settled",
                    "updates/control/RollCall.java",
                    "its.settledEpoch() == now.epoch()",
                    "true",
                    "votesChangeAgainOnlyOnceEveryGroupHasCommittedUnderTheLastChange"),
            bug(
                    "shrinks without waiting for reads",
                    "updates/control/Dating.java",
                    "leftMicros <= 0",
                    "leftMicros < Long.MAX_VALUE",
                    "aSmallerMajorityCountsForNoFrameFromBeforeTheWish"),
            bug(
                    "announces a group that has not started",
                    ANNOUNCEMENT,
                    "case UNHEARD -> true;",
                    "case UNHEARD -> false;",
                    "aNewGroupIsAnnouncedOnlyOnceItIsReady"),
            bug(
                    "announces a group that has no first data",
                    ANNOUNCEMENT,
                    "!written.contains(data)",
                    "written.contains(data)",
                    "aGroupJoinsRunningNodesAndHoldsUpNoCall"),
            bug(
                    "removes a group unasked",
                    CONTROLLER,
                    "work.removal().untilSafe(transition.before(), goal, change, isHollow(goal.group()))",
                    "null",
                    "aGroupWithAShardStaysWhetherItRunsOrNot"),
            bug(
                    "leaves a group marked for a removal that was displaced",
                    "across/change/Change.java",
                    "(moving || displacing)",
                    "moving",
                    "aGroupTakesShardsAgainOnceAWishWithNoStepHasDisplacedItsRemoval"),
            bug(
                    "removes its own group without an heir",
                    CONTROLLER,
                    "heir != node.group()",
                    "heir < 0",
                    "theControllersOwnGroupIsRemovedThoughAllItsNodesDieAsTheyHearOfIt"),
            bug(
                    "lets a wish take an epoch that is agreed",
                    "across/change/Change.java",
                    "return running && step != null;",
                    "return false;",
                    "anAgreedEpochStandsThoughTheControllerLosesItsDisk"),
            bug(
                    "takes a wish for an earlier epoch",
                    "across/change/ChangeRow.java",
                    "one.epoch() == other.epoch() && new Transition(one, other).keepsSeats()",
                    "true",
                    "aWishForAnEarlierEpochIsRefused"),
            bug(
                    "goes on with a wish from an old disk",
                    CONTROLLER,
                    "change.isOvertakenBy(now)",
                    "change.epoch() < 0",
                    "noEpochAndNoOldWishComesBackWithAForcedElection"),
            bug(
                    "stops a node that its group cannot spare",
                    VACATING,
                    "unready != null || !attended",
                    "!attended",
                    "noNodeIsStoppedForAMoveWhileItsGroupCannotSpareIt"),
            bug(
                    "moves a replica whose node still runs",
                    VACATING,
                    "moving.isEmpty()",
                    "!moving.contains(-1)",
                    "aReplicaMovesOnlyOnceItsOldNodeHasStopped"));

    private ControllerBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong, String method) {
        return new ScriptedBug(new PlantedBug("The controller " + name, file, right, wrong), "ControllerTest", method);
    }
}
