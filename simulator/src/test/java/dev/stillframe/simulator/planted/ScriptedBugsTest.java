package dev.stillframe.simulator.planted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Bugs in rules that {@code probe} never meets. Each must make one scripted scenario fail. */
class ScriptedBugsTest {
    private static final String SCENARIOS = "dev.stillframe.simulator.scenario.";

    private record Case(PlantedBug bug, String scenario, String method) {
        @Override
        public String toString() {
            return bug.name();
        }
    }

    private static final List<Case> CASES = List.of(
            new Case(
                    new PlantedBug(
                            "A moved call's groups are left out of the answer",
                            "reads/chain/Moves.java",
                            "chain.groups.heights().addAll(conclusion.heights());",
                            ""),
                    "MovedCallsTest",
                    "manyDependentGetsMoveWithTheirCallerTheirCalleesAndTheirHeights"),
            new Case(
                    new PlantedBug(
                            "A short suspension does not age the anchors",
                            "runtime/frame/Frames.java",
                            "stalenessMicros + lostMicros",
                            "stalenessMicros"),
                    "OrderTest",
                    "aSuspensionTooShortToBeAJumpCountsTowardTheStalenessLimit"),
            new Case(
                    new PlantedBug(
                            "A new group with no applications denies a service",
                            "group/catalog/Catalog.java",
                            "&& !founded &&",
                            "&& founded &&"),
                    "GrowingTest",
                    "aNewGroupThatMissedTheDeploymentDeniesNoService"),
            new Case(
                    new PlantedBug(
                            "A message takes over the trial of another",
                            "updates/propose/InboxJob.java",
                            "trial == null || triedSequence != message.sequence()",
                            "trial == null"),
                    "DiscardedMessagesTest",
                    "noneGetsTheOutcomeOfAnother"),
            new Case(
                    new PlantedBug(
                            "A resharding lets updates in while it is frozen",
                            "updates/propose/CallJob.java",
                            "reshard.holds(request.service())",
                            "reshard.holds(\"\")"),
                    "ReshardTest",
                    "aSplitAndAMergeFailNoKeyedCallAndEveryFrameSeesEachRowOnce"),
            new Case(
                    new PlantedBug(
                            "A resharding leaves idempotency keys with the old shard",
                            "across/reshard/Sorter.java",
                            "share(row, keys);",
                            ""),
                    "ReshardTest",
                    "aSplitAndAMergeFailNoKeyedCallAndEveryFrameSeesEachRowOnce"),
            new Case(
                    new PlantedBug(
                            "A resharding does not wait for messages on their way",
                            "across/reshard/Coordinator.java",
                            "boolean quiet = sent ==",
                            "boolean quiet = sent >="),
                    "ReshardTest",
                    "messagesStayInOrderForEachKeyAndTimersFindTheirShard"),
            new Case(
                    new PlantedBug(
                            "A resharding does not check a row's shard key",
                            "across/reshard/Sorter.java",
                            "return fits ?",
                            "return hash.isPresent() ?"),
                    "ReshardTest",
                    "aRowThatDoesNotHoldItsShardKeyUndoesIt"),
            new Case(
                    new PlantedBug(
                            "A resharding's timer runs in the old shard",
                            "updates/propose/InboxJob.java",
                            "return owner == addressed ? null : owner;",
                            "return null;"),
                    "ReshardTest",
                    "messagesStayInOrderForEachKeyAndTimersFindTheirShard"),
            new Case(
                    new PlantedBug(
                            "A resharding is seen in part by a call with no key",
                            "reads/chain/Question.java",
                            "? callee.siblingFor(read, value) : null;",
                            "? callee.siblingFor(read, value) : callee.placement().shardsOf(callee.service()).get(shard.charAt(shard.length() - 1) % 2);"),
                    "ReshardTest",
                    "whileGroupsDisagreeAKeyFindsItsShardAndACallWithNoKeyTakesALaterFrame"),
            new Case(
                    new PlantedBug(
                            "A replica with no vote counts toward a majority",
                            "group/consensus/Quorum.java",
                            "if (replica >= replicas)",
                            "if (replica < 0)"),
                    "ResizingTest",
                    "replicasThatDoNotVoteYetMakeNoMajority"),
            new Case(
                    new PlantedBug(
                            "The only voter trusts its disk",
                            "group/consensus/Campaign.java",
                            "&& !mayBeOutdated()",
                            ""),
                    "ResizingTest",
                    "anOldDiskThatHearsOfHavingTheOnlyVoteAsksTheOthers"),
            new Case(
                    new PlantedBug(
                            "A disk that forgot leading alone is trusted",
                            "group/consensus/Raft.java",
                            "knownVoting > 1 &&",
                            "knownVoting < 0 &&"),
                    "ResizingTest",
                    "anOldDiskThatHearsOfHavingBeenAloneDoesNotLead"),
            new Case(
                    new PlantedBug(
                            "An epoch is settled as soon as the leader has it",
                            "group/consensus/Leadership.java",
                            "member.commitIndex >= markIndex && !waived",
                            "!waived"),
                    "ResizingTest",
                    "anEpochIsNotSettledUntilItsOwnMajorityHasIt"),
            new Case(
                    new PlantedBug(
                            "Two votes come or go in one epoch",
                            "base/cluster/NextEpoch.java",
                            "next.voting += Integer.signum(wanted - now.voting());",
                            "next.voting = wanted;"),
                    "ResizingTest",
                    "replicasThatMissAnEpochCannotLeadBesideThoseThatHaveIt"),
            new Case(
                    new PlantedBug(
                            "A reader keeps the lead",
                            "group/consensus/Handover.java",
                            "boolean suits = member.isReader(member.self)",
                            "boolean suits = member.self < 0"),
                    "ResizingTest",
                    "aReaderLeadsOnlyWhileNoOtherReplicaCan"),
            new Case(
                    new PlantedBug(
                            "A moved shard's ids start again",
                            "across/move/Arrivals.java",
                            "edit.raiseIds(parcel.ids());",
                            ""),
                    "ShardMoveTest",
                    "keysIdsTimersAndFailedMessagesGoWithIt"),
            new Case(
                    new PlantedBug(
                            "A move leaves timers behind", "across/move/ShardRows.java", "StateKeys.Space.TIMERS,", ""),
                    "ShardMoveTest",
                    "keysIdsTimersAndFailedMessagesGoWithIt"),
            new Case(
                    new PlantedBug(
                            "A copy goes on though its changes are lost",
                            "across/move/Copy.java",
                            "long height = from.isAtStart() ?",
                            "long height = from.next() != null ?"),
                    "ShardMoveTest",
                    "aKillAtAnyStepFinishesItOrUndoesIt"),
            new Case(
                    new PlantedBug(
                            "No other group hears of a move",
                            "across/move/Forwarding.java",
                            "tell(group, true); repeatAt",
                            "repeatAt"),
                    "ShardMoveTest",
                    "aGroupThatWasDownFindsTheShardWithoutItsOldGroup"),
            new Case(
                    new PlantedBug(
                            "The last rows of a table are not read again",
                            "updates/propose/Reread.java",
                            "rows -> !rows.isEmpty(),",
                            "rows -> rows.size() == PAGE_ROWS,"),
                    "StoredDataTest",
                    "oneRowAmongManyKeepsOutAVersionThatCannotReadIt"),
            new Case(
                    new PlantedBug(
                            "A field that returns is taken for a new one",
                            "codec/Evolution.java",
                            "return codec instanceof EnumCodec ||",
                            "return"),
                    "StoredDataTest",
                    "oneRowAmongManyKeepsOutAVersionThatCannotReadIt"),
            new Case(
                    new PlantedBug(
                            "A deployment does not read messages again",
                            "updates/propose/Reread.java",
                            "if (next.program().mayRefuseMessagesOf(this.deployed))",
                            "if (next == null)"),
                    "StoredDataTest",
                    "soDoesATimer"),
            new Case(
                    new PlantedBug(
                            "A constructor is not tried without its new fields",
                            "codec/Evolution.java",
                            "components[field.index()] = field.absent()",
                            "field.absent()"),
                    "StoredDataTest",
                    "aNewFieldMayNotBeRequiredEvenIfNothingIsStoredYet"),
            new Case(
                    new PlantedBug(
                            "A row that was unreadable before keeps out a fix",
                            "updates/propose/Reread.java",
                            "old == null || whyUnreadable(stored, old) == null",
                            "reason != null"),
                    "StoredDataTest",
                    "aRowThatIsUnreadableAlreadyKeepsOutNoFix"),
            new Case(
                    new PlantedBug(
                            "A removed table forgets its key's constants",
                            "group/catalog/LeftKeys.java",
                            "state.put(key, row.toBytes());",
                            ""),
                    "StoredDataTest",
                    "aTableReturnsOnlyWithTheOrderOfItsKeysConstants"),
            new Case(
                    new PlantedBug(
                            "A failed message is not kept",
                            "across/message/FailedMessages.java",
                            "state.put(failed.key(), row);",
                            ""),
                    "FailedMessagesTest",
                    "aFailedMessageOutlivesAPowerCutAndRunsOnceAfterTheFix"),
            new Case(
                    new PlantedBug(
                            "A retried message is still kept",
                            "across/message/FailedMessages.java",
                            "state.delete(failed.key());",
                            ""),
                    "FailedMessagesTest",
                    "aFailedMessageOutlivesAPowerCutAndRunsOnceAfterTheFix"),
            new Case(
                    new PlantedBug(
                            "A failure past the bound is dropped",
                            "across/message/FailedMessages.java",
                            "return rejected;",
                            "return true;"),
                    "FailedMessagesTest",
                    "pastItsBoundAFailureWaitsInItsQueueAndNoneIsLost"),
            new Case(
                    new PlantedBug(
                            "A full group looks no further than its window",
                            "across/message/Courier.java",
                            "if (stalled.wantedAfter() > 0)",
                            "if (stalled.wantedAfter() < 0)"),
                    "FailedMessagesTest",
                    "aDeleteRunsBehindMoreThanTheReserveHoldsAndFurtherBackThanTheWindow"),
            new Case(
                    new PlantedBug(
                            "A full group fails messages that are in nobody's way",
                            "updates/propose/InboxJob.java",
                            "if (inTheWay)",
                            "if (inTheWay || true)"),
                    "FailedMessagesTest",
                    "aFullGroupKeepsItsQueueInOrderAndSaysWhyItWaits"),
            new Case(
                    new PlantedBug(
                            "A cancelled timer stays",
                            "across/message/Timer.java",
                            "state.delete(key(shard, new Decoder(due).varint(), id));",
                            ""),
                    "DelayedMessagesTest",
                    "anIdleClusterRingsOnTimeUnlessItWasCancelled"),
            new Case(
                    new PlantedBug(
                            "A timer fires early with another",
                            "updates/propose/TimerJob.java",
                            "shard, cut.stamp(), MOST_PER_SHARD",
                            "shard, cut.stamp() + 100_000, MOST_PER_SHARD"),
                    "DelayedMessagesTest",
                    "eachRingsOnceAndWithinASecondWhileLeadersDie"));

    static Stream<Case> chosen() {
        return CASES.stream().filter(each -> each.bug().name().matches(System.getProperty("planted")));
    }

    @Test
    void everyBugStillHasItsPlaceAndItsScenario() {
        assertThat(CASES).allSatisfy(each -> {
            assertThat(each.bug().editedSource()).contains(each.bug().wrong());
            assertThat(Class.forName(
                                    SCENARIOS + each.scenario(),
                                    false,
                                    getClass().getClassLoader())
                            .getDeclaredMethods())
                    .anyMatch(method -> method.getName().equals(each.method()));
        });
    }

    @EnabledIfSystemProperty(named = "planted", matches = ".+", disabledReason = "it takes a minute")
    @ParameterizedTest(allowZeroInvocations = true)
    @MethodSource("chosen")
    void isCaught(Case planted, @TempDir Path scratch) throws Exception {
        try (URLClassLoader loader = planted.bug().plantIn(scratch)) {
            Class<?> scenario = loader.loadClass(SCENARIOS + planted.scenario());
            Constructor<?> constructor = scenario.getDeclaredConstructor();
            Method method = scenario.getDeclaredMethod(planted.method());
            constructor.setAccessible(true);
            method.setAccessible(true);
            Object test = constructor.newInstance();

            assertThatThrownBy(() -> method.invoke(test))
                    .isInstanceOfSatisfying(InvocationTargetException.class, thrown -> {
                        assertThat(thrown.getCause()).isNotInstanceOf(LinkageError.class);
                        System.out.println("| " + planted + " | "
                                + thrown.getCause().toString().lines().limit(2).toList() + " |");
                    });
        }
    }
}
