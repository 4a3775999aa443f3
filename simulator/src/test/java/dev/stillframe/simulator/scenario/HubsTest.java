package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.examples.probe.Probe;
import dev.stillframe.history.Json;
import dev.stillframe.history.Reply;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Step;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seals and words go by way of the last group's leader in each section, and no two groups depend on that. */
class HubsTest {
    private static final long MILLISECOND = 1_000;
    private static final long SECOND = 1_000_000;

    private SimulatedCluster cluster;

    @ParameterizedTest(name = "{0} groups, loss {1}, lag {2} ms")
    @CsvSource({"3, 1, 0", "3, 0.4, 0", "3, 0, 140", "3, 0, 3000", "24, 1, 0", "24, 0.4, 0", "24, 0, 3000"})
    void twoGroupsServeEachOtherWhateverBefallsAllTheRest(int groups, double loss, long lagMs) {
        start(new Topology(groups, 1));
        int other = groups / 2;
        Set<Integer> rest = cluster.nodes(node -> node != 0 && node != other);
        cluster.network().add(new LinkFault(rest, cluster.nodes(_ -> true), true, loss, 0, lagMs * MILLISECOND, 0));
        cluster.timeline().runFor(SECOND);

        for (int round = 0; round < 10; round++) {
            assertSeesOwnUpdate(0, other, "v" + round);
        }
    }

    @Test
    void theLossOfAHubCostsNoTimeOnceItIsSilent() {
        start(new Topology(24, 1));
        cluster.machine(11).cutPower();
        cluster.timeline().runFor(SECOND);
        long before = cluster.timeline().nowMicros();

        for (int round = 0; round < 10; round++) {
            assertSeesOwnUpdate(0, 12, "v" + round);
        }

        assertThat(cluster.timeline().nowMicros() - before).isLessThan(10 * 50 * MILLISECOND);
    }

    @Test
    void groupsThatHearEachOtherOnlyThroughAThirdLeaveNoDoubt() {
        start(new Topology(3, 1));
        cluster.network().add(LinkFault.cut(Set.of(0), Set.of(2)));
        cluster.timeline().runFor(SECOND);

        answer(0, Request.update("cell-0", "put", Json.write(new Argument.Put("a", "v")), null));

        assertThat(cluster.machine(0).replica().counters().get(Counter.HOLDS_BY_CLOCK))
                .isZero();
    }

    @Test
    void aLeaderWhoseOwnLinksAreSlowHandsOver() {
        start(new Topology(2, 3));
        Machine slow = cluster.awaitLeader(1);

        cluster.network().add(LinkFault.lag(cluster.nodes(_ -> true), Set.of(slow.node()), 100 * MILLISECOND));

        for (int second = 0; second < 10; second++) {
            cluster.timeline().runFor(2 * SECOND);
            assertThat(cluster.awaitLeader(1)).isNotSameAs(slow);
        }
    }

    @Test
    void aGroupWhoseReplicasAreAllFarApartKeepsItsLeader() {
        start(new Topology(2, 3));
        long term = cluster.awaitLeader(1).replica().status().term();

        cluster.network().add(LinkFault.lag(cluster.nodes(_ -> true), cluster.nodes(_ -> true), 60 * MILLISECOND));
        cluster.timeline().runFor(20 * SECOND);

        assertThat(cluster.awaitLeader(1).replica().status().term()).isEqualTo(term);
    }

    private void start(Topology topology) {
        cluster = SimulatedCluster.start(topology, Limits.DEFAULTS, 1);
        cluster.deploy(ApplicationJar.of(Probe.class), 1);
        cluster.timeline().runFor(SECOND);
    }

    /** Each group has one node. Puts in the second group, and reads that from the first with the token. */
    private void assertSeesOwnUpdate(int first, int second, String value) {
        byte[] put = Json.write(new Argument.Put("a", value));
        String token = answer(second, Request.update("cell-" + second, "put", put, null))
                .token();
        Step there = new Step("cell-" + second, List.of("a"), null, List.of());
        byte[] walk = Json.write(new Argument.Walk(List.of("a"), null, List.of(there)));

        Reply.Answered read = answer(first, Request.read("cell-" + first, "walk", walk, token));

        assertThat(read.result().at("/calls/0/values/a").textValue()).isEqualTo(value);
    }

    private Reply.Answered answer(int node, Request request) {
        Response response = cluster.call(node, request);
        assertThat(response).isInstanceOf(Answer.class);
        return Reply.Answered.parse(((Answer) response).json());
    }
}
