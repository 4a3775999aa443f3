package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On old disks, g0 gives back a row of g1 as unchanged, though g1 has its changed entries. Only one node remembers g0's lost blocks. */
class LostEntriesTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Till.class, Vault.class, Safe.class}) class Shop {}
            @Service(name = "till") class Till {
                @Exposed @Atomic public static void pay(Update cx, int key) { cx.update(Vault::add, key); cx.update(Safe::add, key); }
            }
            @Service(name = "vault", shards = 2) class Vault {
                static final Table<Integer, Integer> COINS = Table.of("coins", Integer.class, Integer.class).shardedByKey();
                static final Index<Integer, Integer, Integer> BY_COINS = COINS.index("by_coins", Integer.class, coins -> coins);
                public static void add(Update cx, @ShardKey int key) { cx.put(COINS, key, cx.get(COINS, key).orElse(0) + 1); }
                @Exposed public static int found(Read cx, @ShardKey int key) { return cx.scan(BY_COINS.at(cx.get(COINS, key).orElseThrow()), 9).rows().size(); }
            }
            @Service(name = "safe") class Safe {
                static final Table<Integer, Integer> COINS = Table.of("coins", Integer.class, Integer.class);
                public static void add(Update cx, int key) { cx.put(COINS, key, cx.get(COINS, key).orElse(0) + 1); }
            }
            """);

    private Stage stage;
    private SimulatedCluster cluster;

    private void tearTheRowFromItsEntries(Topology topology, int witness) {
        stage = new Stage(JAR, topology, Limits.DEFAULTS, 256 << 20, 1).withoutWitnesses();
        cluster = stage.cluster;
        List<Machine> borrower = cluster.group(0);
        List<Machine> lenders = Stream.concat(cluster.group(1).stream(), cluster.group(2).stream())
                .toList();
        stage.administer(0, 2, new Command.MoveShard("vault-1", 1)).body();
        stage.administer(0, 3 % topology.groupCount(), new Command.MoveShard("safe", 2))
                .body();
        stage.runFor(3_000);
        stage.update(0, "till.pay", 1).body();
        stage.runFor(3_000);
        List<Machine> peers = cluster.machines().stream()
                .filter(each -> each.group() == 3 && each.node() != witness)
                .toList();
        cluster.isolate(nodesOf(peers)::contains);
        borrower.forEach(Machine::kill);
        Map<Machine, MemoryDisk> old = new HashMap<>();
        borrower.forEach(each -> old.put(each, each.drive().disk().copy()));
        borrower.forEach(Machine::start);
        stage.runFor(5_000);
        if (!peers.isEmpty()) {
            // With no leader of its own, a voter listens to other groups only for a read.
            stage.read(witness, "vault.found", 1).body();
        }
        for (int i = 0; i < 100; i++) {
            stage.startUpdate(0, "till.pay", 1, null);
            stage.runFor(1);
        }
        cluster.network().add(LinkFault.cut(nodesOf(borrower), nodesOf(lenders)));
        stage.runFor(100);
        lenders.forEach(Machine::kill);
        stage.runFor(500);
        borrower.forEach(Machine::kill);
        borrower.forEach(each -> each.drive().insert(old.get(each)));
        stage.runFor(2_000);
        cluster.network().heal();
        cluster.isolate(node -> node == witness);
        borrower.forEach(Machine::start);
        lenders.forEach(Machine::start);
        stage.runFor(12_000);
        assertThat(found()).isEqualTo("0");
    }

    /** A resharding needs every group, so the witness is a reader, or one voter of a group of three. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theIndexIsFilledAgainThoughItsTableWasReshardedFirst(boolean witnessVotes) {
        int witness = witnessVotes ? 11 : 3;
        tearTheRowFromItsEntries(witnessVotes ? new Topology(4, 3) : new Topology(3, 1).withReadersApart(1), witness);
        stage.administer(1, 1, new Command.ReshardService("vault", 4)).body();
        stage.runFor(8_000);
        assertThat(cluster.machine(1).replica().catalog().service("vault")).hasSize(4);

        assertMended();
    }

    /** The vault goes to a group that has heard of the loss, or its group learns of the loss with a shard that comes from there. */
    @ParameterizedTest
    @CsvSource({"vault-0, 1, 2, 80", "safe, 2, 1, 5000"})
    void andThoughAShardMovesBeforeItsGroupHasHeard(String shard, int from, int to, int lagMillis) {
        tearTheRowFromItsEntries(new Topology(4, 1), 3);
        cluster.network().heal();
        long term = cluster.machine(1).replica().status().term();
        runUntil(() -> cluster.machine(1).replica().status().term() > term);
        // g1 must hear after g2, but within the second. Any later, and every group would be told again.
        cluster.network().add(LinkFault.cutOneWay(Set.of(0), Set.of(1)));
        stage.runFor(800);
        cluster.network().heal();
        cluster.network().add(LinkFault.lag(Set.of(0), Set.of(1), lagMillis * 1_000L));
        runUntil(() -> !cluster.machine(2).replica().catalog().lost().isEmpty());
        stage.administer(from, from, new Command.MoveShard(shard, to)).body();
        runUntil(() -> stage.count(Counter.SHARDS_TAKEN_OVER) == 1);

        assertMended();
    }

    private static Set<Integer> nodesOf(List<Machine> machines) {
        return machines.stream().map(Machine::node).collect(Collectors.toSet());
    }

    private void runUntil(BooleanSupplier condition) {
        assertThat(cluster.timeline().runUntil(condition, 20_000_000)).isTrue();
    }

    private void assertMended() {
        cluster.network().heal();
        stage.runFor(15_000);
        assertThat(found()).isEqualTo("1");
    }

    private String found() {
        return stage.read(1, "vault.found", 1, Consistency.FRESH, false).outcome();
    }
}
