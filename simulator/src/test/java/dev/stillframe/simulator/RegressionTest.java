package dev.stillframe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.examples.probe.Probe;
import dev.stillframe.history.Json;
import dev.stillframe.history.Reply;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each bug that a seed has found, as a story of its own, because a seed tells another once the code changes. */
class RegressionTest {
    private static final byte[] PROBE = ApplicationJar.of(Probe.class);
    private static final Argument WALK = new Argument.Walk(List.of("a"), null, List.of());
    private static final long MILLISECOND = 1_000;
    private static final long SECOND = 1_000_000;

    private SimulatedCluster cluster;

    @Test
    void downtimeThatTheWallClockMissedStillCountsAsStaleness() {
        start(2, 3, Limits.DEFAULTS);
        runFor(3 * SECOND);
        update(0, "cell-0", new Argument.Put("a", "new"));
        cluster.machines().forEach(Machine::cutPower);
        runFor(10 * SECOND);

        cluster.group(0).forEach(machine -> machine.clocks().misset(-3_600 * SECOND));
        cluster.group(0).forEach(Machine::start);
        forgoWitnesses();
        runFor(350 * MILLISECOND);

        assertThat(read(0, "cell-0", "a")).isEqualTo("new");
    }

    @Test
    void anUpdateThatWaitsForADeadGroupDoesNotKeepOthersFromItsKey() {
        start(2, 1, Limits.DEFAULTS);
        cluster.machine(1).cutPower();
        runFor(SECOND);
        Step intoDeadGroup = new Step("cell-1", List.of("a"), null, List.of());
        List<Response> chained = new ArrayList<>();
        cluster.submit(0, request("cell-0", new Argument.Recording("hot", intoDeadGroup, true)), chained::add);

        List<Response> puts = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            runFor(20 * MILLISECOND);
            cluster.submit(0, request("cell-0", new Argument.Put("hot", "v" + i)), puts::add);
        }
        cluster.await("the puts", () -> puts.size() == 5);

        assertThat(puts).hasOnlyElementsOfType(Answer.class);
        assertThat(chained).isEmpty();
    }

    @Test
    void aReadWhoseFrameHasLeftAWindowRunsAgainThoughItsOwnGroupIsBetweenLeaders() {
        start(2, 3, Limits.DEFAULTS.with(Limit.SNAPSHOT_WINDOW_MS, 100));
        int leader = cluster.awaitLeader(0).node();
        cluster.isolate(node -> node == leader);

        List<Response> reads = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            cluster.submit(3, request("cell-1", new Argument.Put("a", "v" + i)), _ -> {});
            var unread = new Argument.Walk(List.of("k" + i), null, List.of());
            cluster.submit((leader + 1) % 3, request("cell-1", unread), reads::add);
            runFor(15 * MILLISECOND);
        }
        cluster.await("the reads", () -> reads.size() == 20);

        assertThat(reads).hasOnlyElementsOfType(Answer.class);
    }

    @Test
    void fullQueuesInARingStillDrain() {
        start(1, 1, Limits.DEFAULTS.with(Limit.QUEUED_MESSAGES, 1));
        List<String> loops = Collections.nCopies(5, "cell-0");
        for (int from = 1; from <= 3; from++) {
            cluster.submit(0, request("cell-" + from, new Argument.Relay("a", "v", loops)), _ -> {});
        }
        runFor(10 * SECOND);

        update(0, "cell-0", new Argument.Relay("a", "room again", List.of("cell-0")));
    }

    @Test
    void anUpdateWaitsForARestartedReplicaToLoadItsCode() {
        start(1, 3, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1 << 10));
        for (int i = 0; i < 50; i++) {
            update(0, "cell-0", new Argument.Put("a", "v".repeat(200)));
        }
        Machine restarted = cluster.machine(2);
        restarted.kill();
        restarted.drive().slowBy(4 * SECOND);
        restarted.start();
        List<Response> responses = new ArrayList<>();
        cluster.submit(restarted.node(), request("cell-0", new Argument.Put("a", "v")), responses::add);

        runFor(600 * MILLISECOND);
        assertThat(restarted.replica().status().services()).isEmpty();
        cluster.await("the update", () -> !responses.isEmpty());

        assertThat(responses).singleElement().isInstanceOf(Answer.class);
    }

    @Test
    void aBlankReplicaDoesNotDenyThatAServiceIsDeployed() {
        start(2, 5, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1 << 10));
        for (int i = 0; i < 50; i++) {
            update(0, "cell-0", new Argument.Put("a", "v".repeat(200)));
        }
        cluster.machines().forEach(Machine::cutPower);
        Machine blank = cluster.machine(2);
        blank.drive().insert(new MemoryDisk());
        cluster.group(0).forEach(Machine::start);
        forgoWitnesses();
        blank.drive().slowBy(50 * MILLISECOND);
        cluster.await(
                "the blank replica to have a leader",
                () -> blank.replica().status().leader() >= 0);
        blank.drive().slowBy(20 * SECOND);
        runFor(400 * MILLISECOND);

        Response response = cluster.call(blank.node(), request("cell-0", new Argument.Put("a", "w")));

        assertThat(response)
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(Code.UNAVAILABLE));
    }

    @Test
    void aTokenFromAGroupWhoseClockIsAheadIsServedWithoutThatGroup() {
        start(2, 1, Limits.DEFAULTS);
        restartAnHourAhead(1);
        String token = answer(cluster.call(1, request("cell-1", new Argument.Put("a", "v"))))
                .token();

        assertThat(cluster.call(0, Request.read("cell-0", "walk", Json.write(WALK), token)))
                .isInstanceOf(Answer.class);
    }

    @Test
    void readsThatGaveUpOnAnIdleGroupDoNotMakeItLookDown() {
        start(2, 1, Limits.DEFAULTS);
        cluster.isolate(node -> node == 1);
        runFor(SECOND);
        for (int deadlineMs : new int[] {40, 40, 40, 1_000}) {
            // Just after an idle seal, the other group hands out a token that this one will not seal for a while.
            cluster.await(
                    "an idle seal", () -> cluster.machine(0).replica().status().lagMs() < 25);
            runFor(10 * MILLISECOND);
            List<Response> fresh = new ArrayList<>();
            cluster.submit(1, request("cell-1", new Argument.Put("a", "v")), fresh::add);
            runFor(15 * MILLISECOND);
            // A read asks for the seal that it needs, so it is the disk that makes the first three give up.
            cluster.machine(0).drive().slowBy(deadlineMs == 40 ? 900 * MILLISECOND : 0);
            Response response =
                    cluster.call(0, read("cell-0", answer(fresh.getFirst()).token(), deadlineMs, Consistency.FRAME));
            assertThat(response).isInstanceOf(deadlineMs == 40 ? Failure.class : Answer.class);
            cluster.machine(0).drive().repair();
            runFor(300 * MILLISECOND);
        }
    }

    @Test
    void bytesThatWaitForADeadGroupLeaveRoomForOthers() {
        cluster = new SimulatedCluster(new Topology(2, 1), Limits.DEFAULTS, 4 << 20, 1);
        cluster.machines().forEach(Machine::start);
        cluster.deploy(PROBE, 1);
        cluster.machine(1).cutPower();
        for (int i = 0; i < 10; i++) {
            cluster.submit(0, request("cell-1", new Argument.Put("a", "v".repeat(100_000))), _ -> {});
        }
        runFor(10 * MILLISECOND);

        update(0, "cell-0", new Argument.Put("a", "v"));
    }

    @Test
    void anUpdateSurvivesAJumpOfTheClusterClockOnItsWay() {
        start(3, 1, Limits.DEFAULTS);
        LinkFault cut = restartAnHourAhead(2);
        cluster.network().add(LinkFault.lag(Set.of(1), Set.of(0), 300 * MILLISECOND));
        List<Response> responses = new ArrayList<>();
        cluster.submit(1, request("cell-0", new Argument.Append("a", "v")), responses::add);
        runFor(10 * MILLISECOND);

        cluster.network().remove(cut);
        cluster.await("the response", () -> !responses.isEmpty());

        assertThat(answer(responses.getFirst()).result().textValue()).isEqualTo("v");
    }

    @Test
    void aFreshReadThatHearsOfALaterClockPicksAnotherFrame() {
        start(2, 1, Limits.DEFAULTS);
        LinkFault cut = restartAnHourAhead(1);
        update(1, "cell-1", new Argument.Put("a", "new"));
        cluster.network().remove(cut);

        Response response = cluster.call(0, read("cell-1", null, 1_000, Consistency.FRESH));

        assertThat(answer(response).result().path("values").path("a").textValue())
                .isEqualTo("new");
    }

    @Test
    void aRelayedReadOfItsOwnGroupDoesNotRestOnTheOtherGroupsClock() {
        start(2, 3, Limits.DEFAULTS);
        cluster.group(0).forEach(Machine::cutPower);
        runFor(100 * MILLISECOND);
        update(3, "cell-1", new Argument.Put("a", "new"));
        cluster.group(1).forEach(Machine::cutPower);
        runFor(10 * SECOND);
        // The first group resumes from its last stamp, and its clock has passed the update's when the second is back.
        cluster.group(0).forEach(machine -> machine.clocks().misset(-3_600 * SECOND));
        cluster.group(0).forEach(Machine::start);
        runFor(700 * MILLISECOND);
        cluster.group(1).forEach(machine -> machine.drive().slowBy(50 * MILLISECOND));
        cluster.group(1).forEach(Machine::start);

        Response response = cluster.call(3, read("cell-1", null, 5_000, Consistency.FRAME));

        assertThat(answer(response).result().path("values").path("a").textValue())
                .isEqualTo("new");
    }

    @Test
    void aReplicatedReadOfManyRowsDoesNotFetchThemOneByOne() {
        start(2, 1, Limits.DEFAULTS);
        cluster.network().add(LinkFault.lag(Set.of(0), Set.of(1), 10 * MILLISECOND));
        Request request = request("cell-1", walkOf(150, "key"), null, 1_000, Consistency.REPLICATED);

        assertThat(answer(cluster.call(0, request)).result().path("values")).hasSize(150);
    }

    @Test
    void aFrameThatWasTooOldForAGroupIsNotHeldAgainstItLater() {
        start(2, 1, Limits.DEFAULTS.with(Limit.SNAPSHOT_WINDOW_MS, 1));
        runFor(SECOND);
        cluster.network().add(LinkFault.lag(Set.of(0), Set.of(1), 18 * MILLISECOND));
        List<Response> first = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            cluster.submit(1, request("cell-1", new Argument.Put("b", "v")), _ -> {});
            if (i == 10) {
                cluster.submit(0, read("cell-1", null, 1_000, Consistency.FRAME), first::add);
            }
            runFor(5 * MILLISECOND);
        }
        // It has left the window by the time that any fetch arrives, so only a node of that group can answer.
        assertThat(first.getFirst()).isInstanceOf(Answer.class);
        assertThat(cluster.machine(0).replica().counters().get(Counter.READS_RELAYED))
                .isOne();
        runFor(1_400 * MILLISECOND);

        cluster.network().add(LinkFault.lag(Set.of(1), Set.of(0), 150 * MILLISECOND));

        assertThat(cluster.call(0, read("cell-1", null, 1_000, Consistency.FRAME)))
                .isInstanceOf(Answer.class);
    }

    @Test
    void aReplicatedReadWhoseRoundsOutlastTheSnapshotWindowIsStillAnswered() {
        start(2, 3, Limits.DEFAULTS.with(Limit.SNAPSHOT_WINDOW_MS, 400));
        cluster.machines().forEach(machine -> machine.drive().slowBy(100 * MILLISECOND));
        runFor(SECOND);
        List<Step> calls = List.of();
        for (int cell = 15; cell > 0; cell--) {
            calls = List.of(new Step("cell-" + cell, List.of("a"), null, calls));
        }
        Argument walk = new Argument.Walk(List.of("a"), null, calls);
        long sentAt = cluster.timeline().nowMicros();

        answer(cluster.call(0, request("cell-0", walk, null, 5_000, Consistency.REPLICATED)));

        assertThat(cluster.timeline().nowMicros() - sentAt).isGreaterThan(2 * 400 * MILLISECOND);
    }

    @Test
    void aRestartedGroupDoesNotStampByTheClockOfADelayedBatch() {
        for (int replicas : new int[] {1, 3}) {
            start(2, replicas, Limits.DEFAULTS);
            cluster.network().add(LinkFault.lag(nodesOf(1), nodesOf(0), 1_500 * MILLISECOND));
            runFor(2 * SECOND);
            cluster.group(0).forEach(Machine::cutPower);
            runFor(SECOND);
            cluster.group(0).forEach(Machine::start);
            runFor(SECOND);

            long first = stampOfPut(replicas, "cell-1");
            // Neither group waits for the other, so both puts could fall in one tick.
            runFor(5 * MILLISECOND);

            assertThat(stampOfPut(0, "cell-0")).isGreaterThan(first);
        }
    }

    @Test
    void aSlowAnswerStillKeepsAWrongWallClockFromMovingTheClusterClock() {
        start(2, 1, Limits.DEFAULTS);
        cluster.network().add(LinkFault.lag(nodesOf(1), nodesOf(0), 150 * MILLISECOND));
        long before = stampOfPut(1, "cell-1");
        cluster.machine(0).cutPower();
        cluster.machine(0).clocks().misset(3_600 * SECOND);
        cluster.machine(0).start();

        assertThat(stampOfPut(0, "cell-0")).isBetween(before, before + 2 * SECOND);
    }

    @Test
    void aRestartedGroupThatIsAnsweredPromptlyDoesNotWaitForItsWallClock() {
        start(2, 1, Limits.DEFAULTS);
        cluster.machine(0).cutPower();
        cluster.machine(0).start();

        answer(cluster.call(0, within(100, "cell-0", new Argument.Put("a", "v"))));
    }

    @Test
    void restartsOutOfHearingDoNotSetAClockBackLittleByLittle() {
        start(2, 1, Limits.DEFAULTS.with(Limit.BLOCK_INTERVAL_MS, 20));
        cluster.isolate(node -> node == 1);
        forgoWitnesses();
        for (int i = 0; i < 40; i++) {
            stampOfPut(0, "cell-0");
            cluster.submit(0, request("cell-0", new Argument.Put("a", "v")), _ -> {});
            runFor(7 * MILLISECOND);
            cluster.machine(0).cutPower();
            cluster.machine(0).start();
        }
        stampOfPut(0, "cell-0");

        assertThat(clockOf(1) - clockOf(0)).isLessThan(5 * MILLISECOND);
    }

    @Test
    void aLoneReplicaThatOversleptDoesNotSayThatItHasLostItsLeader() {
        start(1, 1, Limits.DEFAULTS);
        runFor(SECOND);
        cluster.machine(0).clocks().gain(1_100 * MILLISECOND);

        answer(cluster.call(0, within(1_000, "cell-0", WALK)));
    }

    @Test
    void lookingAtAnIdleReplicaDoesNotMakeItSeemBusy() {
        start(1, 1, Limits.DEFAULTS);
        Replica replica = cluster.machine(0).replica();
        for (int i = 0; i < 1_000; i++) {
            replica.clockMicros();
            replica.isReady();
            replica.status();
            runFor(MILLISECOND);
        }

        assertThat(replica.status().gauges().get("busy_percent")).isZero();
    }

    @Test
    void aChainWithinOneGroupDoesNotWaitOutAClaimOnASlowOne() {
        start(2, 1, Limits.DEFAULTS);
        cluster.network().add(LinkFault.lag(Set.of(1), Set.of(0), 230 * MILLISECOND));
        Step slow = new Step("cell-1", List.of("a", "b", "c", "d", "e"), null, List.of());
        cluster.submit(0, request("cell-0", new Argument.Recording("hot", slow, true)), _ -> {});
        for (int i = 0; i < 2; i++) {
            runFor(20 * MILLISECOND);
            cluster.submit(0, request("cell-0", new Argument.Put("hot", "v" + i)), _ -> {});
        }
        runFor(20 * MILLISECOND);
        Step near = new Step("cell-2", List.of("a"), null, List.of());

        answer(cluster.call(0, within(1_000, "cell-0", new Argument.Recording("hot", near, true))));
    }

    @Test
    void aChainedUpdateTakesANewFrameAfterAJumpOfTheClusterClock() {
        start(3, 1, Limits.DEFAULTS);
        LinkFault cut = restartAnHourAhead(2);
        cluster.network().add(LinkFault.lag(Set.of(0), Set.of(1), 20 * MILLISECOND));
        Step slow = new Step("cell-1", List.of("a", "b", "c", "d", "e"), null, List.of());
        List<Response> responses = new ArrayList<>();
        cluster.submit(0, request("cell-0", new Argument.Recording("a", slow, true)), responses::add);
        runFor(30 * MILLISECOND);
        cluster.submit(1, request("cell-1", new Argument.Put("a", "u")), _ -> {});
        runFor(10 * MILLISECOND);

        cluster.network().remove(cut);
        cluster.submit(2, request("cell-2", new Argument.Put("a", "v")), _ -> {});
        cluster.submit(1, request("cell-1", new Argument.Put("a", "v")), _ -> {});
        cluster.await("the response", () -> !responses.isEmpty());

        answer(responses.getFirst());
    }

    @Test
    void aGroupThatFallsSilentJustAfterMovingTheClockIsWaitedForNoLongerThanAnother() {
        for (int phaseMs = 0; phaseMs < 500; phaseMs += 100) {
            start(2, 1, Limits.DEFAULTS);
            LinkFault cut = restartAnHourAhead(1);
            runFor(SECOND + phaseMs * MILLISECOND);
            cluster.network().remove(cut);
            update(1, "cell-1", new Argument.Put("a", "v"));
            runFor(50 * MILLISECOND);
            cluster.machine(1).cutPower();

            answer(cluster.call(0, within(700, "cell-0", new Argument.Put("a", "v"))));
        }
    }

    @Test
    void aHeldReplySurvivesAJumpOfTheClockWhileTheLeadIsHandedBack() {
        for (int restMs = 0; restMs < 4_000; restMs += 200) {
            start(3, 3, Limits.DEFAULTS);
            LinkFault cut = cluster.isolate(node -> node >= 6);
            cluster.group(2).forEach(Machine::cutPower);
            cluster.group(2).forEach(machine -> machine.clocks().misset(3_600 * SECOND));
            cluster.group(2).forEach(Machine::start);
            forgoWitnesses();
            Machine preferred = cluster.awaitLeader(0);
            preferred.kill();
            runFor(SECOND);
            preferred.start();
            cluster.awaitReady();
            runFor(restMs * MILLISECOND);
            // The second group's silence keeps the reply held while the third is heard again.
            cluster.group(1).forEach(Machine::cutPower);
            List<Response> responses = new ArrayList<>();
            cluster.submit(1, request("cell-0", new Argument.Append("a", "v")), responses::add);
            runFor(10 * MILLISECOND);
            cluster.network().remove(cut);
            cluster.await("the response", () -> !responses.isEmpty());

            answer(responses.getFirst());
        }
    }

    @ParameterizedTest(name = "committed by the old leader: {0}")
    @ValueSource(booleans = {true, false})
    void anUpdateWithoutAKeyRunsOnceWhenItsLeaderFailsAsTheClockLeaps(boolean committed) {
        start(3, 3, Limits.DEFAULTS);
        LinkFault cut = restartAnHourAhead(1);
        // A cluster's first block is a leap too, and must be long past.
        runFor(10 * SECOND);
        Machine leader = cluster.awaitLeader(0);
        int sender = 6;
        if (!committed) {
            leader.cutPower();
        }
        cluster.network().add(LinkFault.cutOneWay(Set.of(leader.node()), Set.of(sender)));
        List<Response> responses = new ArrayList<>();
        cluster.submit(sender, request("cell-0", new Argument.Append("a", "v")), responses::add);
        runFor(30 * MILLISECOND);
        assertThat(responses).as("no reply of the old leader gets through").isEmpty();

        leader.cutPower();
        cluster.network().remove(cut);
        // The next leader commits blocks by the new clock before the update reaches it.
        cluster.network().add(LinkFault.lag(Set.of(sender), nodesOf(0), 400 * MILLISECOND));
        cluster.await("the response", () -> !responses.isEmpty());

        assertThat(answer(responses.getFirst()).result().textValue()).isEqualTo("v");
        assertThat(clockOf(cluster.awaitLeader(0).node())).isGreaterThan(clockOf(3) - SECOND);
        assertThat(read(sender, "cell-0", "a")).isEqualTo("v");
    }

    @Test
    void aLeapOfTheClockDoesNotExpireIdempotencyKeys() {
        start(2, 1, Limits.DEFAULTS.with(Limit.IDEMPOTENCY_MS, 20_000));
        LinkFault cut = restartAnHourAhead(1);
        Argument append = new Argument.Append("a", "v");
        Request keyed = Request.update("cell-0", append.method(), Json.write(append), "once");
        answer(cluster.call(0, keyed));

        cluster.network().remove(cut);
        runFor(19 * SECOND);
        assertThat(clockOf(0)).isGreaterThan(clockOf(1) - SECOND);
        assertThat(answer(cluster.call(0, keyed)).result().textValue()).isEqualTo("v");

        runFor(2 * SECOND);
        assertThat(answer(cluster.call(0, keyed)).result().textValue()).isEqualTo("vv");
    }

    @Test
    void aNewLeaderDoesNotBeginTheHoldForASilentGroupAgain() {
        for (boolean restarts : new boolean[] {false, true}) {
            start(2, 3, Limits.DEFAULTS);
            runFor(SECOND);
            Machine leader = cluster.awaitLeader(0);
            update(0, "cell-0", new Argument.Put("a", "u"));
            cluster.isolate(node -> node >= 3);
            List<Response> responses = new ArrayList<>();
            cluster.submit(
                    (leader.node() + 1) % 3, within(1_000, "cell-0", new Argument.Put("a", "v")), responses::add);
            runFor(420 * MILLISECOND);

            leader.cutPower();
            if (restarts) {
                // It remembers nothing, and may be elected again.
                leader.start();
            }
            cluster.await("the response", () -> !responses.isEmpty());

            answer(responses.getFirst());
        }
    }

    @Test
    void aNewLeaderWaitsForASlowGroupThatItsPredecessorCouldNotHear() {
        start(2, 3, Limits.DEFAULTS);
        Machine deaf = cluster.awaitLeader(0);
        cluster.network().add(LinkFault.lag(nodesOf(0), nodesOf(1), 100 * MILLISECOND));
        cluster.network().add(LinkFault.lag(nodesOf(1), nodesOf(0), 100 * MILLISECOND));
        cluster.network().add(LinkFault.cut(Set.of(deaf.node()), nodesOf(1)));
        runFor(2 * SECOND);
        deaf.kill();

        update((deaf.node() + 1) % 3, "cell-0", new Argument.Put("a", "v"));

        assertThat(cluster.awaitLeader(0).replica().counters().get(Counter.HOLDS_BY_CLOCK))
                .isZero();
    }

    private static Argument walkOf(int keys, String prefix) {
        return new Argument.Walk(
                IntStream.range(0, keys).mapToObj(n -> prefix + "-" + n).toList(), null, List.of());
    }

    private static Request within(int deadlineMs, String cell, Argument argument) {
        return request(cell, argument, null, deadlineMs, Consistency.FRAME);
    }

    private static Request read(String cell, String token, int deadlineMs, Consistency consistency) {
        return request(cell, WALK, token, deadlineMs, consistency);
    }

    private static Request request(
            String cell, Argument argument, String token, int deadlineMs, Consistency consistency) {
        return new Request(
                argument.updates(),
                cell,
                argument.method(),
                Json.write(argument),
                token,
                deadlineMs,
                consistency,
                null,
                false,
                false,
                Request.ANONYMOUS,
                false);
    }

    private void start(int groups, int replicas, Limits limits) {
        cluster = SimulatedCluster.start(new Topology(groups, replicas), limits, 1);
        cluster.deploy(PROBE, 1);
    }

    /** Returns the cut that keeps the others from hearing its clock. */
    private LinkFault restartAnHourAhead(int group) {
        LinkFault cut = cluster.isolate(nodesOf(group)::contains);
        cluster.group(group).forEach(Machine::cutPower);
        cluster.group(group).forEach(machine -> machine.clocks().misset(3_600 * SECOND));
        cluster.group(group).forEach(Machine::start);
        forgoWitnesses();
        cluster.awaitReady();
        return cut;
    }

    /** From now on, an operator lets any group that restarts alone go on. */
    private void forgoWitnesses() {
        Consenter.watch(cluster, Consenter.Wait.WITNESSES, _ -> {});
    }

    private Set<Integer> nodesOf(int group) {
        return cluster.group(group).stream().map(Machine::node).collect(Collectors.toSet());
    }

    private long clockOf(int node) {
        return cluster.machine(node).replica().clockMicros();
    }

    private long stampOfPut(int node, String cell) {
        return answer(cluster.call(node, request(cell, new Argument.Put("a", "v"))))
                .frame()
                .stamp();
    }

    private void runFor(long micros) {
        cluster.timeline().runFor(micros);
    }

    private void update(int node, String cell, Argument argument) {
        answer(cluster.call(node, request(cell, argument)));
    }

    private String read(int node, String cell, String key) {
        Response response = cluster.call(node, request(cell, new Argument.Walk(List.of(key), null, List.of())));
        return answer(response).result().path("values").path(key).textValue();
    }

    private static Reply.Answered answer(Response response) {
        assertThat(response).isInstanceOf(Answer.class);
        return Reply.Answered.parse(((Answer) response).json());
    }

    private static Request request(String cell, Argument argument) {
        return argument.updates()
                ? Request.update(cell, argument.method(), Json.write(argument), null)
                : Request.read(cell, argument.method(), Json.write(argument), null);
    }
}
