package dev.stillframe.simulator.planted;

import java.util.List;

/** One for each rule of outside calls. */
final class OutsideBugs {
    private static final String JOB = "updates/outside/CallsJob.java";
    private static final String CALL = "across/outside/OutsideCall.java";
    private static final String NEW_LEADER = "aNewLeaderTriesWithTheSameKeyAndRemembersTheDoubt";
    private static final String BACK_OFF = "triesBackOffHeedRetryAfterAndEnd";
    private static final String RETRY = "aRetryIsANewCallAndNeedsConsentAfterDoubt";
    private static final String RESTORE = "aRestoredClusterIsPausedAndDoubtsItsCalls";
    private static final String SPLIT = "callsFollowASplitAndAMergeAndOutlastTheTimersCommand";
    private static final String SLOW = "aSlowEndpointOrCustomerDelaysNoOther";

    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "is not doubted after a loss",
                    "across/outside/Endpoints.java",
                    ".mapToLong(LostTime::until)",
                    ".mapToLong(_ -> 0)",
                    "aGroupThatHasLostUpdatesDoubtsItsCalls"),
            bug(
                    "is doubted for ever after a loss",
                    "updates/block/UpdateRun.java",
                    "Endpoints.historyOf(transaction.base())",
                    "0",
                    "theDoubtAfterALossFollowsAShard"),
            bug(
                    "forgets its doubt at a refusal",
                    JOB,
                    "Verdict.of(reply, attempt.wasInDoubt())",
                    "Verdict.of(reply, false)",
                    NEW_LEADER),
            bug(
                    "waits in a group that never had an endpoint",
                    "updates/outside/EndpointCommands.java",
                    "after.store(builder.writes());",
                    "if (!after.equals(before)) { after.store(builder.writes()); }",
                    "removingAnEndpointEndsItsCallsInAGroupThatNeverHadIt"),
            bug(
                    "misses a change in a new group",
                    "updates/outside/EndpointCommands.java",
                    "Deployment.isUnconfirmed(builder.run().state())",
                    "false",
                    "aNewGroupTakesNoChangeThatItsEquipmentCouldUndo"),
            bug(
                    "is sent before it is certified",
                    "updates/outside/Dialer.java",
                    "<= ledger.certified().stamp()",
                    "<= ledger.tip().stamp()",
                    "nothingIsSentBeforeItIsCertified"),
            bug(
                    "has a key for each try",
                    JOB,
                    "endpoint, call.idempotencyKey(timer.id()),",
                    "endpoint, call.idempotencyKey(timer.id() + call.tries()),",
                    NEW_LEADER),
            bug("stores no doubt before its try", CALL, "tries + 1, true,", "tries + 1, inDoubt,", NEW_LEADER),
            bug("stays after its callback", JOB, "timer.remove(builder.writes()); tell(", "tell(", BACK_OFF),
            bug("ignores Retry-After", JOB, "again.leastWaitMs() * 1000", "0", BACK_OFF),
            bug("is never given up", JOB, "now >= endOf(call, endpoint)", "now < 0", BACK_OFF),
            bug(
                    "is retried without consent",
                    "updates/outside/OutsideCommands.java",
                    "query.inDoubtToo()",
                    "true",
                    RETRY),
            bug(
                    "is sent by a restored cluster",
                    "across/outside/Endpoints.java",
                    "saved.names(),",
                    "saved.paused,",
                    RESTORE),
            bug("is not doubted after a restore", CALL, "|| history != present", "", RESTORE),
            bug(
                    "forgets its owner",
                    "across/message/Timer.java",
                    "call.toBytes()), ownerHash,",
                    "call.toBytes()), OptionalLong.empty(),",
                    SPLIT),
            bug(
                    "waits for another endpoint",
                    "updates/outside/Dialer.java",
                    "loads.computeIfAbsent(queue,",
                    "loads.computeIfAbsent(\"\",",
                    SLOW),
            bug(
                    "waits for another customer",
                    "updates/outside/EndpointLoad.java",
                    "return endpoint.isForCustomers()",
                    "return false",
                    SLOW),
            bug(
                    "goes to a former URL after a loss",
                    "across/rejoin/Reconciliation.java",
                    "report.endpoints().offerTo(edit.state())",
                    "report.endpoints()",
                    "aGroupThatLostAChangeTakesItBeforeItRejoins"),
            bug(
                    "goes to a later endpoint of its name",
                    "across/outside/Endpoints.java",
                    "before.find(name) == null ? next : before.birthOf(name)",
                    "0L",
                    "aRemovalFailsWaitingCallsAtOnceThoughItsNameIsBack"),
            bug(
                    "fails in a group that has yet to hear of its endpoint",
                    "across/outside/Endpoints.java",
                    "birth > revision",
                    "birth < 0",
                    "aCallWaitsForItsEndpointToReachItsNewGroup"),
            bug(
                    "has an endpoint that each group changes by itself",
                    "updates/outside/EndpointCommands.java",
                    "&& change.verb() != EndpointChange.Verb.PAUSE",
                    "&& false",
                    "noGroupGoesBackOnAChangeOrTakesOneOfItsOwn"),
            bug(
                    "finds no endpoint in a group that began on empty volumes",
                    "updates/propose/CommandJobs.java",
                    "Endpoints.among(equip.rows()).offerTo(builder.writes());",
                    "",
                    "aGroupThatAwaitsNoEquipmentTakesTheEndpointsFromIt"),
            bug(
                    "is called off only when it is due",
                    JOB,
                    "failsAll ? Long.MAX_VALUE : now",
                    "now",
                    "soItDoesBeforeVersion7ButHearsOutATryUnderWay"),
            bug(
                    "keeps its room while its shard is handed over",
                    JOB,
                    "parked.park(ended.remove())",
                    "!ended.add(ended.remove())",
                    "aShardThatIsHandedOverLeavesItsRoomToTheOthers"),
            bug(
                    "leaves its base path",
                    "across/outside/CallRequest.java",
                    "!leadsUp(path)",
                    "true",
                    "noPathLeavesItsEndpointAndARemovedOneFailsItsCalls"));

    private OutsideBugs() {}

    private static ScriptedBug bug(String how, String file, String right, String wrong, String method) {
        return new ScriptedBug(
                new PlantedBug("An outside call " + how, file, right, wrong), "OutsideCallsTest", method);
    }
}
