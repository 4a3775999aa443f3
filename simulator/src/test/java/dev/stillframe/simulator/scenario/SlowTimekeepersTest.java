package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.history.Json;
import dev.stillframe.history.Reply;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.scenario.Shoppers.Kind;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** All that one group sends to others is late, so its rounds are slow. Nearly every page touches it. */
class SlowTimekeepersTest {
    private static final long LATE_MICROS = 1_200_000;
    private static final byte[] PUT = Json.write(new Argument.Put("key", "value"));

    @Test
    void noPageWithoutATokenFailsWhileItSharesItsNodes() {
        assertServedOnSharedNodes(0);
    }

    @Test
    void norIfItIsTheHub() {
        assertServedOnSharedNodes(2);
    }

    private static void assertServedOnSharedNodes(int group) {
        var shop = new Shoppers(new Topology(3, 3).withReadersApart(1).onSharedNodes(3), 150, 1);
        Set<Integer> late = Set.copyOf(shop.cluster.topology().nodesOf(group));

        shop.cluster.topology().processes().stream()
                .map(shop.cluster::machine)
                .forEach(machine -> machine.hearLate(late, LATE_MICROS));

        assertServed(shop);
    }

    @Test
    void norIfItsNodesAreItsOwnAndOneIsATimekeeper() {
        LongStream.of(1, 2, 3).forEach(SlowTimekeepersTest::assertServedOnOwnNodes);
    }

    private static void assertServedOnOwnNodes(long seed) {
        var shop = new Shoppers(new Topology(3, 3).withReadersApart(1).onSharedNodes(6), 150, seed);
        SimulatedCluster cluster = shop.cluster;
        Set<Integer> late = Set.copyOf(cluster.topology().nodesOf(1));

        cluster.network().add(LinkFault.lag(late, cluster.nodes(node -> !late.contains(node)), LATE_MICROS));

        assertServed(shop);
    }

    @Test
    void itsLeadReturnsOnlyOnceItIsPrompt() {
        var shop = new Shoppers(new Topology(3, 3).withReadersApart(1).onSharedNodes(3), 50, 1);
        Machine first = shop.cluster.awaitLeader(0).holder();
        first.kill();
        shop.runFor(2_000);
        first.start();
        Set<Integer> late = Set.copyOf(shop.cluster.topology().nodesOf(0));
        List<Machine> nodes = shop.cluster.topology().processes().stream()
                .map(shop.cluster::machine)
                .toList();
        nodes.forEach(machine -> machine.hearLate(late, LATE_MICROS));
        shop.startClock();

        assertServed(shop);

        nodes.forEach(machine -> machine.hearLate(Set.of(), 0));
        shop.cluster.await("the leads to return", () -> shop.leadsOf(first.node()) == 3);
    }

    @Test
    void pagesWithATokenWaitForItWithoutFetching() {
        var shop = new Shoppers(new Topology(3, 3).withReadersApart(1), 20, 1);
        SimulatedCluster cluster = shop.cluster;
        Set<Integer> late = Set.copyOf(cluster.topology().nodesOf(1));
        cluster.network().add(LinkFault.lag(late, cluster.nodes(node -> !late.contains(node)), 700_000));
        shop.runFor(2_000);
        Machine reader = cluster.machine(cluster.topology().readers().getFirst());
        long refused = reader.replica().counters().get(Counter.FALLBACKS_REFUSED);
        String token = Reply.Answered.parse(
                        ((Answer) cluster.call(0, Request.update("cell-0", "put", PUT, null))).json())
                .token();
        shop.startClock();

        for (int burst = 0; burst < 30; burst++) {
            IntStream.range(0, 50).forEach(_ -> shop.send(Kind.TOKEN_PAGE, token));
            shop.runFor(10);
        }
        assertThat(reader.replica().status().gauges().get("reads_awaiting_frames"))
                .isGreaterThan(1_024);
        shop.runFor(1_000);

        assertThat(shop.calls(Kind.TOKEN_PAGE)).hasSizeGreaterThan(1_499).allMatch(call -> call.failure() == null);
        assertThat(reader.replica().counters().get(Counter.FALLBACKS_REFUSED)).isEqualTo(refused);
    }

    private static void assertServed(Shoppers shop) {
        shop.runFor(6_000);

        assertThat(shop.calls(Kind.PAGE).filter(Shoppers.Call::isBad)).isEmpty();
        assertThat(shop.calls(Kind.UPDATE))
                .allMatch(call -> call.failure() == null)
                .anyMatch(call -> call.tookMicros() > LATE_MICROS);
    }
}
