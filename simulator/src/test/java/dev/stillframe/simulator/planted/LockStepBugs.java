package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in what the groups of a shared node do together. */
final class LockStepBugs {
    private static final String ONCE = "aFollowerInTheQuorumAnswersAboutOnceInATick";
    private static final String KEYS = "aGroupBorrowsRoomOnItsSharedNodesAndTheOthersKeepTheirOwn";

    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "an empty block goes ahead",
                    "updates/propose/Proposer",
                    "builder.keepInStep();",
                    "",
                    "LockStepTest",
                    ONCE),
            bug(
                    "a late update has a round of its own",
                    "runtime/frame/OrderGate",
                    "expects && horizon.isInLockStep()",
                    "false",
                    "LockStepTest",
                    ONCE),
            bug(
                    "the tick stays shorter than a round",
                    "updates/propose/Crowding",
                    "beyondLeast.lasts(node.now())",
                    "false",
                    "LockStepTest",
                    "theTickFollowsARoundThatOutlastsIt"),
            bug(
                    "borrowed room for keys is lent again",
                    "base/cluster/Memory",
                    "Math.min(shareBytes - keyBytes, Math.max(0, freeBytes))",
                    "shareBytes",
                    "IdempotencyKeysTest",
                    KEYS));

    private LockStepBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong, String test, String method) {
        return new ScriptedBug(new PlantedBug("Lock step: " + name, file + ".java", right, wrong), test, method);
    }
}
