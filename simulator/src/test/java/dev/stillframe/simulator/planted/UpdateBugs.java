package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in an update's way into a block. */
final class UpdateBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Time: an update that calls reads sees its frame",
                            "updates/lead/UpdateAttempt.java",
                            "earlier, builder.timeAt(frame));",
                            "earlier, frame);"),
                    "WallClockTest",
                    "aTimeThatAMajorityPutAheadComesRightAndStaysSo"),
            new ScriptedBug(
                    new PlantedBug(
                            "An update reads at a block that was sealed before it arrived",
                            "updates/lead/UpdateAttempt.java",
                            "current : begin(builder, builder.stamp())",
                            "current : begin(builder, builder.previousStamp())"),
                    "ChainedUpdateTest",
                    "itReadsAtThePlainUpdatesStampAndGetsIntoTheNextBlock"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pace: a plain update goes between two tries of a frame",
                            "updates/lead/UpdateAttempt.java",
                            "claims.lay(builder, attempt, reads, true, true);",
                            ""),
                    "HotAccountTest",
                    "nobodyWaitsLongAndEachItemIsPaidForOnce"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pace: two tries wait for each other",
                            "updates/lead/Yielding.java",
                            "(at != null || claim.frame() != yieldedFrame)",
                            "claim.frame() != yieldedFrame"),
                    "HotAccountTest",
                    "nobodyWaitsLongAndEachItemIsPaidForOnce"),
            new ScriptedBug(
                    new PlantedBug(
                            "Pace: slow blocks keep the short interval",
                            "updates/propose/Crowding.java",
                            "slowSeals > 0 ?",
                            "false ?"),
                    "BlockIntervalTest",
                    "aSmallCrowdGetsTheLongOneIfBlocksAreSlowAnyway"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keys are matched by short hashes for ever",
                            "updates/block/BlockRun.java",
                            "salt == Fingerprint.UNSALTED",
                            "stamp < 0"),
                    "IdempotencyKeysTest",
                    "aCallThatWasChosenToCollideIsRefused"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keys answer any caller",
                            "updates/block/Fingerprint.java",
                            "caller.equals(request.owner()) &&",
                            ""),
                    "IdempotencyKeysTest",
                    "onlyTheSameCallersSameMethodIsARetry"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keys answer any method",
                            "updates/block/Fingerprint.java",
                            "method.equals(request.method()) &&",
                            ""),
                    "IdempotencyKeysTest",
                    "onlyTheSameCallersSameMethodIsARetry"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keys for deletes have no room of their own",
                            "updates/lead/KeyRoom.java",
                            "&& !shrinks(ready)",
                            ""),
                    "IdempotencyKeysTest",
                    "aServiceThatFillsItsShareCanStillDeleteAndLeavesRoomForTheOthers"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keys are refused by what all services hold",
                            "updates/lead/KeyRoom.java",
                            "held.getOrDefault(run.catalog().serviceNameOf(shard), 0L)",
                            "run.keyBytes()"),
                    "IdempotencyKeysTest",
                    "aServiceThatFillsItsShareCanStillDeleteAndLeavesRoomForTheOthers"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keys of other services leave a quiet one nothing",
                            "updates/lead/KeyRoom.java",
                            "ownPartsBytes / Math.max(1, held.size())",
                            "0"),
                    "IdempotencyKeysTest",
                    "aQuietServiceHasRoomAfterEveryOtherHasHadABurst"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keys stay in a shard that has no use for them",
                            "updates/lead/StepJob.java",
                            "item.ifPresent(builder::add);",
                            ""),
                    "IdempotencyKeysTest",
                    "eachKeyGoesToOneShardThroughSplitsAndMergesAndKeepsItsTime"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keys come faster than a resharding passes them",
                            "across/reshard/KeyThinning.java",
                            "Math.max(mostBytes, LEAST_READ_BYTES)",
                            "mostBytes"),
                    "IdempotencyKeysTest",
                    "aReshardingEndsWhileNewKeysKeepComing"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keys last their whole time again after a split",
                            "updates/block/KeyInheritance.java",
                            "new Item.Inherit(",
                            "new Item.Adopt("),
                    "IdempotencyKeysTest",
                    "eachKeyGoesToOneShardThroughSplitsAndMergesAndKeepsItsTime"),
            new ScriptedBug(
                    new PlantedBug(
                            "A claimant's reads at a reader are taken to wait for any group",
                            "reads/read/Inquiries.java",
                            ": awaited.groups;",
                            ": node.topology().groupNumbers();"),
                    "UnrelatedSilenceTest",
                    "updatesInsideOneGroupAreNotStarved"),
            new ScriptedBug(
                    new PlantedBug(
                            "A command waits for a group that is gone",
                            "updates/submit/Submissions.java",
                            "|| node.topology().epoch() != reviewedEpoch",
                            ""),
                    "GrowingTest",
                    "aCommandEndsAsSoonAsItsGroupIsRemoved"),
            new ScriptedBug(
                    new PlantedBug(
                            "A resharding lets updates in while it is frozen",
                            "updates/lead/WriteGate.java",
                            "Reshard under = reshard();",
                            "Reshard under = null;"),
                    "ReshardTest",
                    "aSplitAndAMergeFailNoKeyedCallAndEveryFrameSeesEachRowOnce"),
            new ScriptedBug(
                    new PlantedBug(
                            "A fence lets timers through", "updates/block/Transaction.java", "timed.add(posting);", ""),
                    "EvolvingTypesTest",
                    "notEvenANewLeaderAcceptsWhatAStricterDeploymentCouldNotRead"),
            new ScriptedBug(
                    new PlantedBug(
                            "A refused deployment leaves its fences up",
                            "updates/submit/Deployer.java",
                            "refused = !refusals.isEmpty()",
                            "refused = false"),
                    "EvolvingTypesTest",
                    "aRefusedDeploymentLeavesNoFenceInAnyGroup"),
            new ScriptedBug(
                    new PlantedBug(
                            "An update does not wait to hear that its reads are in order",
                            "updates/lead/UpdateAttempt.java",
                            "return verdict == Verdict.STAND;",
                            "return verdict != Verdict.RUN;"),
                    "OrderTest",
                    "anUpdateOfBThatReadsASeesTheFirst"));

    private UpdateBugs() {}
}
