package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is stopped cleanly keeps its votes, in either layout. A copy of its disk does not. */
class CleanRestartsTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = Price.class) class Shop {}
            @Service(name = "price") class Price {
                static final Table<Boolean, String> TEXT = Table.of("text", Boolean.class, String.class);
                @Exposed public static void put(Update cx, String text) { cx.put(TEXT, true, text); }
                @Exposed public static String get(Read cx) { return cx.get(TEXT, true).orElse(""); }
            }
            """);

    private Stage stage;
    private SimulatedCluster cluster;

    @ParameterizedTest
    @CsvSource({"1, 3, false", "2, 3, false", "2, 5, false", "3, 3, true", "2, 7, true"})
    void theNodesThatAreLeftRestartInTurn(int groups, int replicas, boolean shared) {
        begin(groups, replicas, shared);
        List<Machine> members = cluster.group(0);
        members.subList(0, replicas / 2).forEach(Machine::cutPower);
        stage.runFor(2_000);

        for (Machine member : members.subList(replicas / 2, replicas)) {
            stop(member);
            stage.runFor(2_000);
            member.holder().start();
            stage.runFor(3_000);

            put(member, member.name());
            assertThat(get(members.getLast())).isEqualTo("'" + member.name() + "'");
            assertThat(member.holder().isNodeReady()).isTrue();
        }
    }

    @Test
    void soDoesOneOfThreeSharedNodes() {
        theNodesThatAreLeftRestartInTurn(2, 3, true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theDiskOfThatStopHasNoVoteASecondTime(boolean shared) {
        begin(2, 3, shared);
        Machine remembers = cluster.group(0).get(0);
        Machine restarted = cluster.group(0).get(1);
        Machine holder = cluster.group(0).get(2);
        LinkFault cut = isolate(remembers);
        stop(restarted);
        Map<Machine, MemoryDisk> copies = new LinkedHashMap<>();
        restarted
                .housemates()
                .forEach(each -> copies.put(each, each.drive().disk().copy()));
        restarted.holder().start();
        stage.runFor(3_000);
        put(restarted, "resumed");
        cluster.network().remove(cut);
        stage.runFor(3_000);
        cut = isolate(holder);
        put(restarted, "last");

        restarted.cutPower();
        copies.forEach((machine, disk) -> machine.drive().insert(disk));
        cluster.network().remove(cut);
        cut = isolate(remembers);
        restarted.holder().start();
        stage.runFor(5_000);

        assertThat(get(holder)).isEqualTo("unavailable");
        cluster.network().remove(cut);
        stage.runFor(5_000);
        assertThat(get(restarted)).isEqualTo("'last'");
    }

    private void begin(int groups, int replicas, boolean shared) {
        var topology = new Topology(groups, replicas);
        stage = new Stage(JAR, shared ? topology.onSharedNodes(replicas) : topology, Limits.DEFAULTS, 256 << 20, 1);
        cluster = stage.cluster;
        put(cluster.group(0).getFirst(), "first");
    }

    private LinkFault isolate(Machine machine) {
        LinkFault cut = cluster.isolate(node -> cluster.machine(node).holder().equals(machine.holder()));
        stage.runFor(2_000);
        return cut;
    }

    private void stop(Machine machine) {
        machine.drain();
        cluster.await("the stop", () -> !machine.isUp());
    }

    private void put(Machine through, String text) {
        assertThat(stage.update(through.node(), "price.put", "'" + text + "'").code())
                .isEqualTo("ok");
    }

    private String get(Machine through) {
        return stage.read(through.node(), "price.get", "{}", Consistency.FRESH, false)
                .outcome();
    }
}
