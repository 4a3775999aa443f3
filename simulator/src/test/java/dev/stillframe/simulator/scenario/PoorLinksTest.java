package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.PoorLinks;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.scale.Arrivals;
import dev.stillframe.simulator.scenario.Shoppers.Kind;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shared node leads all groups, and then its links turn poor. */
class PoorLinksTest {
    private Shoppers shop;
    private SimulatedCluster cluster;
    private int first;

    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void aLeaderThatLosesAFifthOfItsPacketsIsOutWithinTwoSecondsAndStaysOut(int replicas) {
        start(replicas, 200);

        cluster.network().add(PoorLinks.lossy(first, 0.2));

        shop.runFor(2_000);
        assertLeadsNothingFor(8_000, first);
        assertThat(shop.badSeconds()).isSubsetOf(0L, 1L);
        assertThat(gauge(first + 1, "slow_nodes")).isOne();
    }

    @Test
    void soIsOneThatLagsBesideTwoDeadNodesWhileAllStallNowAndThen() {
        start(7, 50);
        stallNowAndThen(7);
        shop.runFor(3_000);
        assertThat(gauge(first + 1, "slow_nodes")).isZero();
        cluster.await("the leader to be between two stalls", () -> shop.leadsOf(first) == 2);

        cluster.machine(first + 5).kill();
        cluster.machine(first + 6).kill();
        cluster.network().add(LinkFault.lag(Set.of(first), cluster.nodes(_ -> true), 100_000));

        shop.runFor(2_000);
        assertLeadsNothingFor(2_000, first);
        assertThat(gauge(first + 1, "slow_nodes")).isOne();
    }

    @Test
    void aNodeThatStandsStillNearlyAllTheTimeIsNotIll() {
        start(3, 20);

        // What it sends waits for the end of a long round, as what it is sent waits for the start.
        cluster.network().add(LinkFault.lag(Set.of(first), cluster.nodes(_ -> true), 70_000));
        for (int rounds = 0; rounds < 50; rounds++) {
            cluster.machine(first).pause();
            shop.runFor(70);
            cluster.machine(first).resume();
            shop.runFor(1);
        }

        assertThat(gauge(first + 1, "slow_nodes")).isZero();
    }

    @Test
    void oneWhoseLinksCrawlHoldsUpNoUpdateForASecond() {
        start(3, 600);

        cluster.network().add(PoorLinks.crawling(first, 256));

        shop.runFor(1_000);
        assertLeadsNothingFor(2_000, first);
        assertThat(shop.calls(Kind.UPDATE)).allMatch(call -> call.failure() == null && call.tookMicros() < 1_000_000);
    }

    @Test
    void aLeaderThatCannotHearItsVerdictIsReplacedAllTheSame() {
        start(3, 20);

        // Its heartbeats are as steady as ever.
        cluster.network().add(LinkFault.lag(cluster.nodes(_ -> true), Set.of(first), 450_000));

        shop.runFor(900);
        assertThat(shop.leadsOf(first + 1) + shop.leadsOf(first + 2)).isEqualTo(2);
    }

    @Test
    void itLeadsAgainOnlyOnceItHasBeenWellForAMinute() {
        start(3, 1);
        cluster.network().add(LinkFault.lag(cluster.nodes(_ -> true), Set.of(first), 100_000));
        shop.runFor(3_000);

        cluster.network().heal();

        assertLeadsNothingFor(55_000, first);
        cluster.await("the leads to return", () -> shop.leadsOf(first) == 2);
    }

    @Test
    void aSecondNodeThatFallsIllIsReplacedByTheFirstIfThatIsWellAgain() {
        start(3, 20);
        cluster.network().add(PoorLinks.lossy(first, 0.2));
        shop.runFor(5_000);
        cluster.network().heal();
        shop.runFor(5_000);
        int second = cluster.awaitLeader(0).holder().node();

        cluster.network().add(PoorLinks.lossy(second, 0.2));

        shop.runFor(3_000);
        assertLeadsNothingFor(3_000, second);
        assertThat(gauge(first, "slow_nodes")).isOne();
    }

    @Test
    void anIllTimekeeperIsReplaced() {
        start(3, 20);
        assertThat(gauge(first + 1, "timekeeper")).isOne();

        cluster.network().add(LinkFault.lag(Set.of(first + 1), cluster.nodes(_ -> true), 80_000));

        shop.runFor(4_000);
        assertThat(gauge(first + 1, "timekeeper")).isZero();
        assertThat(shop.badSeconds()).isEmpty();
    }

    @Test
    void timekeepersThatAreSlowForAMomentStay() {
        start(7, 200);
        long era = gauge(first, "era");
        Set<Integer> keepers = cluster.nodes(
                node -> node != first && !cluster.topology().isHeld(node) && gauge(node, "timekeeper") == 1);

        cluster.network().add(LinkFault.lag(keepers, cluster.nodes(_ -> true), 60_000));
        shop.runFor(130);
        cluster.network().heal();
        shop.runFor(1_500);

        assertThat(gauge(first, "era")).isEqualTo(era);
    }

    @Test
    void anIllNodeStillMakesUpAMajority() {
        start(3, 20);
        cluster.network().add(LinkFault.lag(cluster.nodes(_ -> true), Set.of(first), 80_000));
        shop.runFor(3_000);
        assertThat(gauge(first, "slow_nodes")).isOne();

        cluster.awaitLeader(0).holder().kill();
        shop.runFor(3_000);
        shop.startClock();
        shop.runFor(2_000);

        assertThat(shop.calls(Kind.UPDATE)).isNotEmpty().allMatch(call -> call.failure() == null);
    }

    @Test
    void neitherOneHiccupNorOneBadLinkMovesALeader() {
        start(3, 200);

        cluster.network().add(LinkFault.lag(cluster.nodes(_ -> true), Set.of(first), 80_000));
        shop.runFor(100);
        cluster.network().heal();
        shop.runFor(3_000);
        cluster.network().add(LinkFault.lag(Set.of(first + 1), Set.of(first), 400_000));
        shop.runFor(3_000);

        assertThat(shop.leadsOf(first)).isEqualTo(2);
        assertThat(gauge(first + 1, "slow_nodes")).isZero();
    }

    @Test
    void whereAllLinksAreSlowNobodyIsDemoted() {
        start(3, 20);

        cluster.network().add(LinkFault.lag(cluster.nodes(_ -> true), cluster.nodes(_ -> true), 60_000));

        shop.runFor(3_000);
        assertThat(gauge(first + 1, "slow_nodes")).isZero();
    }

    @Test
    void aFrozenZoneCostsAtMostTwoSeconds() {
        start(7, 200);

        List.of(first, first + 3, first + 6, cluster.topology().readers().getFirst()).stream()
                .map(cluster::machine)
                .forEach(Machine::pause);

        shop.runFor(4_000);
        assertThat(shop.badSeconds()).isSubsetOf(0L, 1L);
        assertThat(shop.calls(Kind.UPDATE)).allMatch(call -> call.failure() == null && call.tookMicros() < 1_000_000);
    }

    private void start(int replicas, int updatesPerSecond) {
        shop = new Shoppers(new Topology(2, replicas).withReadersApart(2).onSharedNodes(replicas), updatesPerSecond, 1);
        cluster = shop.cluster;
        first = cluster.topology().sharedNodes().getFirst();
        assertThat(shop.leadsOf(first)).isEqualTo(2);
    }

    /** Each node stands still for 10 to 70 ms, about four times a second, as on a host that withholds cores. */
    private void stallNowAndThen(int nodes) {
        var random = new SplittableRandom(1);
        for (int node = first; node < first + nodes; node++) {
            Machine machine = cluster.machine(node);
            Runnable stall = () -> {
                if (machine.isRunning()) {
                    machine.pause();
                    cluster.timeline().after(random.nextLong(10_000, 70_000), machine::resume);
                }
            };
            new Arrivals(cluster.timeline(), random, () -> 4, stall).start();
        }
    }

    private void assertLeadsNothingFor(int millis, int process) {
        for (int passed = 0; passed < millis; passed += 250) {
            assertThat(shop.leadsOf(process)).as("leads after %d ms", passed).isZero();
            shop.runFor(250);
        }
    }

    private long gauge(int process, String name) {
        return cluster.machine(process).replica().status().gauges().get(name);
    }
}
