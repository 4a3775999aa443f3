package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.examples.probe.Probe;
import dev.stillframe.history.Json;
import dev.stillframe.history.Reply;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Step;
import dev.stillframe.simulator.Consenter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two groups of three, A and B, that stamp a first update in A and a second in B in the wrong order. */
class OrderTest {
    private static final long SECOND = 1_000_000;
    private static final String IN_A = "cell-0";
    private static final String IN_B = "cell-1";
    private static final Set<Integer> A = Set.of(0, 1, 2);
    private static final Set<Integer> B = Set.of(3, 4, 5);
    private static final Argument.Walk ONE = new Argument.Walk(List.of("a"), null, List.of());
    private static final Argument.Walk ALSO_A = new Argument.Walk(List.of("a"), null, List.of(Step.of(IN_A, ONE)));

    private final SimulatedCluster cluster = SimulatedCluster.start(new Topology(2, 3), Limits.DEFAULTS, 1);
    private final LinkFault cut = LinkFault.cut(A, B);

    @BeforeEach
    void deploy() {
        cluster.deploy(ApplicationJar.of(Probe.class), 1);
        cluster.timeline().runFor(SECOND);
    }

    @Test
    void aGroupRestartsAnHourAhead() {
        cluster.network().add(cut);
        cluster.group(0).forEach(Machine::cutPower);
        cluster.group(0).forEach(machine -> machine.clocks().misset(3_600 * SECOND));
        cluster.group(0).forEach(Machine::start);
        Consenter.watch(cluster, Consenter.Wait.WITNESSES, _ -> {});

        assertNeverOutOfOrder(put(0, IN_A, "first"), put(3, IN_B, "second"));
    }

    @Test
    void aGroupWakesUnawareThatItWasSuspended() {
        Reply.Answered first = firstWhileBIsSuspended();

        assertNeverOutOfOrder(first, put(3, IN_B, "second"));
    }

    @Test
    void theLeaderThatKnewOfTheDoubtIsGone() {
        Reply.Answered first = firstWhileBIsSuspended();
        cluster.group(0).forEach(Machine::cutPower);
        cluster.group(0).forEach(Machine::start);

        assertNeverOutOfOrder(first, put(3, IN_B, "second"));
    }

    @Test
    void aReplicaOfATrailsAndHasHeardOfNoDoubt() {
        Machine trailing = cluster.machine((cluster.awaitLeader(0).node() + 1) % 3);
        trailing.suspend(true, () -> {});
        Reply.Answered first = firstWhileBIsSuspended();
        Reply.Answered second = put(3, IN_B, "second");
        cluster.network().remove(cut);
        cluster.isolate(node -> A.contains(node) && node != trailing.node());
        trailing.resume();

        assertThat(second.frame().stamp()).isLessThan(first.frame().stamp());
        assertThat(answer(trailing.node(), IN_A, ONE, second.token())).isNull();
        assertNotSecondAlone(answer(trailing.node(), IN_B, ALSO_A, null));
    }

    @Test
    void aReplicaOfAThatIsWithinTheStalenessLimitMayNotServeTheSecondsToken() {
        cluster.network().add(cut);
        cluster.group(1).forEach(machine -> machine.suspend(true, () -> {}));
        cluster.timeline().runFor(3 * SECOND);
        int leader = cluster.awaitLeader(0).node();
        int trailing = (leader + 1) % 3;
        cluster.isolate(node -> node == trailing);
        put(leader, IN_A, "first");
        cluster.group(1).forEach(Machine::resume);

        Reply.Answered second = put(3, IN_B, "second");

        assertThat(valueIn(answer(trailing, IN_A, ONE, null), "")).isNull();
        assertThat(answer(trailing, IN_A, ONE, second.token())).isNull();
    }

    @Test
    void aTokenFromAReadOfBAloneShowsTheFirstInAAlone() {
        firstWhileBIsSuspended();
        put(3, IN_B, "second");
        cluster.timeline().runFor(SECOND);
        Reply.Answered seen = answer(4, IN_B, ONE, null);
        assertThat(valueIn(seen, "")).isEqualTo("second");

        assertThat(valueIn(answer(1, IN_A, ONE, seen.token()), "")).isEqualTo("first");
    }

    @Test
    void anUpdateOfBThatReadsASeesTheFirst() {
        firstWhileBIsSuspended();
        // The rows of A can be had from its followers, and no word from its leader.
        cluster.network().remove(cut);
        cluster.network().add(LinkFault.cut(Set.of(cluster.awaitLeader(0).node()), B));
        cluster.timeline().after(SECOND / 10, cluster.network()::heal);

        Reply.Answered second = answer(3, IN_B, new Argument.Recording("a", Step.of(IN_A, ONE), false), null);

        assertThat(valueIn(second, "")).isEqualTo("first");
    }

    @Test
    void noBackupIsTakenAtAFrameWithTheSecondAlone() {
        firstWhileBIsSuspended();
        long frame = put(3, IN_B, "second").frame().stamp();
        cluster.network().heal();
        List<Response> pins = new ArrayList<>();

        cluster.machine(3).replica().pins().pin(frame, pins::add);
        cluster.await("the pin", () -> !pins.isEmpty());

        assertThat(pins.getFirst().toString()).contains("the order of their updates is unknown");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -3_600 * SECOND})
    void aWallClockThatHasJumpedKeepsAWokenNodeWithinTheStalenessLimit(long wallError) {
        Machine sleeper = cluster.machine((cluster.awaitLeader(0).node() + 1) % 3);
        sleeper.suspend(false, () -> {});
        cluster.isolate(node -> node == sleeper.node());
        put(3, IN_A, "first");
        cluster.timeline().runFor(3 * SECOND);
        sleeper.clocks().misset(wallError);
        sleeper.resume();

        assertThat(answer(sleeper.node(), IN_A, ONE, null)).isNull();
    }

    @Test
    void aSuspensionTooShortToBeAJumpCountsTowardTheStalenessLimit() {
        Machine sleeper = cluster.machine((cluster.awaitLeader(0).node() + 1) % 3);
        assertThat(answer(sleeper.node(), IN_A, ONE, put(3, IN_A, "old").token()))
                .isNotNull();
        cluster.isolate(node -> node == sleeper.node());
        put(3, IN_A, "new");
        long limitAt = cluster.timeline().nowMicros() + 2 * SECOND;
        sleeper.suspend(false, () -> {});
        cluster.timeline().runFor(95_000);
        sleeper.resume();
        cluster.timeline().runFor(limitAt + 1 - cluster.timeline().nowMicros());

        assertThat(answer(sleeper.node(), IN_A, ONE, null)).isNull();
    }

    @Test
    void aSilentGroupCostsLaterRepliesNoTime() {
        cluster.network().add(cut);
        put(0, IN_A, "held");
        long before = cluster.timeline().nowMicros();

        put(0, IN_A, "not held");

        assertThat(cluster.timeline().nowMicros() - before).isLessThan(20_000);
    }

    /** B wakes at the end, still cut off. */
    private Reply.Answered firstWhileBIsSuspended() {
        cluster.network().add(cut);
        cluster.group(1).forEach(machine -> machine.suspend(true, () -> {}));
        cluster.timeline().runFor(3 * SECOND);
        Reply.Answered first = put(cluster.awaitLeader(0).node(), IN_A, "first");
        cluster.group(1).forEach(Machine::resume);
        return first;
    }

    /** Reads both at every node, from before the groups hear each other again until well after. */
    private void assertNeverOutOfOrder(Reply.Answered first, Reply.Answered second) {
        assertThat(second.frame().stamp()).isLessThan(first.frame().stamp());
        List<Response> responses = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            if (step == 20) {
                cluster.network().heal();
            }
            cluster.submit(step % 6, request(IN_B, ALSO_A, null), responses::add);
            cluster.timeline().runFor(5_000);
        }
        cluster.await("the reads", () -> responses.size() == 200);
        responses.forEach(response -> assertNotSecondAlone(parse(response)));
        assertThat(valueIn(answer(0, IN_B, ALSO_A, second.token()), "/calls/0")).isEqualTo("first");
    }

    private static void assertNotSecondAlone(Reply.Answered both) {
        if (both != null && "second".equals(valueIn(both, ""))) {
            assertThat(valueIn(both, "/calls/0")).isEqualTo("first");
        }
    }

    private static String valueIn(Reply.Answered answer, String path) {
        return answer.result().at(path + "/values/a").textValue();
    }

    private Reply.Answered put(int node, String cell, String value) {
        Reply.Answered answer = answer(node, cell, new Argument.Put("a", value), null);
        assertThat(answer).isNotNull();
        return answer;
    }

    /** Null if the call failed. */
    private Reply.Answered answer(int node, String cell, Argument argument, String token) {
        return parse(cluster.call(node, request(cell, argument, token)));
    }

    private static Reply.Answered parse(Response response) {
        return response instanceof Answer answer ? Reply.Answered.parse(answer.json()) : null;
    }

    private static Request request(String cell, Argument argument, String token) {
        return argument.updates()
                ? Request.update(cell, argument.method(), Json.write(argument), null)
                : Request.read(cell, argument.method(), Json.write(argument), token);
    }
}
