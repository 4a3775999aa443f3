package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that restarts must cost those that serve meanwhile as little as it can. */
class NewcomersTest {
    private final List<LongConsumer> rehearsals = new ArrayList<>();
    private Shoppers shop;
    private SimulatedCluster cluster;

    @ParameterizedTest
    @CsvSource({"400, true", "5, false"})
    void aVoterStandsBackWhileItCatchesUpWithABusyCluster(int updatesPerSecond, boolean standsBack) {
        start(updatesPerSecond);
        Machine voter = cluster.machine(cluster.topology().sharedNodes().getLast());
        voter.kill();
        shop.runFor(1_000);
        voter.start();
        boolean[] stoodBack = {false};
        cluster.await("it to be ready", () -> {
            stoodBack[0] |= voter.standsBack();
            return voter.isNodeReady();
        });
        shop.runFor(20);

        assertThat(stoodBack[0]).isEqualTo(standsBack);
        assertThat(voter.standsBack()).isFalse();
    }

    @Test
    void aVoterIsNotTakenForIllWhileItCatchesUpUnlessThatTakesAMinute() {
        start(20);
        int first = cluster.topology().sharedNodes().getFirst();
        Machine voter = cluster.machine(first + 2);
        voter.kill();
        shop.runFor(1_000);
        cluster.network().add(LinkFault.lag(cluster.nodes(_ -> true), Set.of(voter.node()), 700_000));
        voter.start();

        shop.runFor(10_000);
        assertThat(voter.isNodeReady()).isFalse();
        assertThat(gauge(cluster.machine(first), "slow_nodes")).isZero();
        shop.runFor(55_000);
        assertThat(gauge(cluster.machine(first), "slow_nodes")).isOne();
    }

    @Test
    void aReaderStandsBackUntilItTakesCallsAndRelaysOnlyOnceItIsReady() {
        Machine relay = rehearseOnTheRelay();
        assertThat(relay.standsBack()).isTrue();
        assertThat(gauge(relay, "feed_relayed")).isZero();

        rehearsals.forEach(end -> end.accept(600));
        shop.runFor(5_000);
        assertThat(relay.replica().rehearsal().isSettling()).isTrue();
        assertThat(relay.standsBack()).isFalse();
        assertThat(gauge(relay, "feed_relayed")).isZero();

        cluster.await("it to relay again", () -> gauge(relay, "feed_relayed") > 0);
        assertThat(relay.isNodeReady()).isTrue();
    }

    @Test
    void itStandsBackNoLongerOnceClientsWaitForIt() {
        Machine relay = rehearseOnTheRelay();
        cluster.machine(cluster.topology().readers().getLast()).kill();
        relay.replica().linkDown(cluster.topology().readers().getLast());
        shop.runFor(500);

        assertThat(relay.replica().rehearsal().isUnderWay()).isTrue();
        assertThat(relay.standsBack()).isFalse();
    }

    @Test
    void aCrowdOutlastsAChangeOfLeader() {
        assertCrowdOutlasts(Machine::drain);
        assertCrowdOutlasts(Machine::pause);
    }

    private void assertCrowdOutlasts(Consumer<Machine> fault) {
        start(400);
        int first = cluster.topology().sharedNodes().getFirst();
        fault.accept(cluster.machine(first));
        cluster.await("a successor", () -> shop.leadsOf(first + 1) + shop.leadsOf(first + 2) == 2);
        Replica leader = cluster.awaitLeader(0).replica();

        for (int tenth = 0; tenth < 40; tenth++) {
            long before = leader.counters().get(Counter.CROWDED_BLOCKS);
            shop.runFor(100);
            assertThat(leader.counters().get(Counter.CROWDED_BLOCKS))
                    .as("tenth %d", tenth)
                    .isGreaterThan(before);
        }
    }

    @Test
    void inACrowdALostTimekeeperIsReplacedOnlyOnceNewLeadersHaveHadTimeToSettle() {
        start(400);
        Machine reader = cluster.machine(cluster.topology().readers().getLast());
        Machine first = cluster.machine(cluster.topology().sharedNodes().getFirst());
        long era = gauge(reader, "era");
        assertThat(gauge(first, "timekeeper")).isOne();
        first.kill();

        shop.runFor(2_000);
        assertThat(gauge(reader, "era")).isEqualTo(era);
        shop.runFor(1_000);
        assertThat(gauge(reader, "era")).isGreaterThan(era);
    }

    private Machine rehearseOnTheRelay() {
        start(500);
        Machine relay = cluster.machine(cluster.topology().readers().getFirst());
        relay.kill();
        shop.runFor(6_000);
        relay.start();
        relay.replica().rehearsal().playWith((_, _, done) -> rehearsals.add(done));
        shop.runFor(5_000);
        assertThat(rehearsals).hasSize(1);
        return relay;
    }

    private void start(int updatesPerSecond) {
        shop = new Shoppers(new Topology(2, 3).withReadersApart(2).onSharedNodes(3), updatesPerSecond, 1);
        cluster = shop.cluster;
    }

    private static long gauge(Machine machine, String name) {
        return machine.replica().status().gauges().get(name);
    }
}
