package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.replica.NodeHost;
import dev.stillframe.core.replica.NodeReplicas;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.link.Bundles;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.time.Load;
import dev.stillframe.core.runtime.time.Timers;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three groups on three shared nodes. Each has one service: {@code a}, {@code b} and {@code c}. */
class SharedNodesTest {
    private static final List<String> SERVICES = List.of("a", "b", "c");
    private static final String SERVICE = """
            @Service(name = "%1$s") class Service%1$s {
                static final Table<Integer, Integer> SUMS = Table.of("sums", Integer.class, Integer.class);
                @Exposed public static int add(Update cx, int key) {
                    int sum = cx.get(SUMS, key).orElse(0) + 1;
                    cx.put(SUMS, key, sum);
                    return sum;
                }
                @Exposed public static int sum(Read cx, int key) { return cx.get(SUMS, key).orElse(0); }
            }
            """;
    private static final byte[] JAR = TestJars.compile(
            "@Application(name = \"trio\", services = {Servicea.class, Serviceb.class, Servicec.class}) class Trio {}"
                    + SERVICES.stream().map(SERVICE::formatted).collect(Collectors.joining()));
    private static final Topology TOPOLOGY = new Topology(3, 3).onSharedNodes(3).withReadersApart(1);
    private static final int FIRST_NODE = 9;
    private static final int READER = 12;

    private final Stage stage = new Stage(JAR, TOPOLOGY, Limits.DEFAULTS, 64 << 20, 1);
    private final SimulatedCluster cluster = stage.cluster;

    @Test
    void oneNodeLeadsAllGroupsAndTheirBatchesTravelTogether() {
        stage.runFor(5_000);
        assertThat(TOPOLOGY.groupNumbers())
                .allMatch(group -> cluster.awaitLeader(group).holder().node() == FIRST_NODE);
        long[] bundles = {0};
        long[] batches = {0};
        cluster.observe(new Observer() {
            @Override
            public void sent(Machine machine, int to, byte[] batch) {
                bundles[0]++;
                for (var in = new Decoder(batch); in.remaining() > 0; batches[0]++) {
                    in.varint();
                    in.varint();
                    in.bytes();
                }
            }
        });

        for (int i = 0; i < 500; i++) {
            SERVICES.forEach(service -> stage.startUpdate(FIRST_NODE, service + ".add", 0, null));
            stage.runFor(2);
        }

        assertThat(bundles[0]).isLessThan(batches[0] * 2 / 3);
    }

    @Test
    void aLogThatCannotBeWrittenEndsOnlyItsReplica() {
        Machine failing = cluster.awaitLeader(0);
        for (int i = 0; i < 100; i++) {
            SERVICES.forEach(service -> stage.startUpdate(READER, service + ".add", 0, null));
            stage.runFor(2);
            if (i == 50) {
                failing.drive().failFolder();
            }
        }
        stage.runFor(2_000);

        assertThat(cluster.machines()).filteredOn(machine -> !machine.isUp()).containsExactly(failing);
        failing.drive().repair();
        cluster.await("its next start", failing::isUp);
        cluster.awaitReady();
        SERVICES.forEach(service -> stage.awaitOutcome(READER, service + ".sum", 0, "100"));
        stage.assertUnharmed();
    }

    @Test
    void aFailedReplicaIsRecoveredAwayFromItsNodesThread() {
        Machine failing = cluster.awaitLeader(0);
        Owner nodesThread = Owner.current();
        failing.drive().watchChanges(() -> assertThat(Owner.current()).isNotSameAs(nodesThread));
        failing.drive().failFolder();
        stage.startUpdate(READER, "a.add", 0, null);
        cluster.await("its failure", () -> !failing.isUp());
        stage.runFor(2_000);

        failing.drive().repair();

        cluster.await("its next start", failing::isUp);
        cluster.awaitReady();
        stage.assertUnharmed();
    }

    @Test
    void aNodeIsNotReadyWithABlankReplicaWhateverStallsItsGroup() {
        Machine blank = cluster.group(1).get(2);
        List<Machine> peers = cluster.group(1).subList(0, 2);
        blank.kill();
        blank.drive().insert(new MemoryDisk());
        // Its code is loaded on a worker that hangs, so it never catches up.
        blank.drive().hangPages();
        blank.holder().start();
        stage.runFor(2_000);

        peers.forEach(peer -> peer.drive().failFolder());
        assertThat(cluster.timeline().runUntil(blank::isNodeReady, 3_000_000)).isFalse();
        cluster.await("the group to count as down", blank::isNodeReady);
        peers.forEach(peer -> peer.drive().repair());
        cluster.awaitLeader(1);
        stage.runFor(5_000);

        assertThat(blank.isNodeReady()).isFalse();
        blank.drive().repair();
        cluster.await("the node to be ready", blank::isNodeReady);
    }

    @Test
    void leadsAndReproducersThatFaultsHaveScatteredGatherAgain() {
        var five = new Stage(
                JAR,
                new Topology(3, 5).onSharedNodes(5),
                Limits.DEFAULTS.with(Limit.REPRODUCE_ALL_MS, 600_000),
                64 << 20,
                1);
        List<Machine> replicas = five.cluster.group(0);
        five.runFor(5_000);
        replicas.get(0).kill();
        replicas.get(1).breakInvariant();
        five.runFor(900);
        assertThat(five.cluster.awaitLeader(0)).isNotSameAs(replicas.get(1));
        five.runFor(6_000);
        assertThat(five.cluster.awaitLeader(0)).isSameAs(replicas.get(1));

        replicas.get(2).breakInvariant();
        for (int i = 0; i < 200; i++) {
            five.update(replicas.get(1).node(), "a.add", 0).result();
        }

        assertThat(replicas.get(2).replica().counters().get(Counter.BLOCKS_REPRODUCED))
                .isGreaterThan(50);
    }

    @Test
    void aGroupWhoseEveryReplicaFailsStopsNoNeighbourAndComesBackWhole() {
        SERVICES.forEach(
                service -> stage.update(FIRST_NODE, service + ".add", 0).result());
        stage.runFor(5_000);
        long term = cluster.awaitLeader(1).replica().status().term();

        cluster.group(0).forEach(Machine::breakInvariant);
        stage.runFor(10);

        assertThat(cluster.group(0)).noneMatch(Machine::isUp);
        assertThat(stage.update(FIRST_NODE, "b.add", 0).outcome()).isEqualTo("2");
        stage.awaitOutcome(FIRST_NODE, "a.sum", 0, "1");
        assertThat(cluster.awaitLeader(1).replica().status().term()).isEqualTo(term);
    }

    @Test
    void theFollowersOfAFailedReplicaHearOfItAtOnce() {
        stage.runFor(5_000);
        Machine failing = cluster.awaitLeader(0);

        failing.breakInvariant();
        stage.runFor(60);

        assertThat(cluster.group(0))
                .anyMatch(each -> each.isUp() && each.replica().isLeader());
    }

    private static Stage withDamagedLeader() throws IOException {
        var small = new Stage(
                JAR,
                TOPOLOGY,
                Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 8 << 10).with(Limit.PAGE_CACHE_KIB, 8),
                64 << 20,
                1);
        IntStream.range(0, 400)
                .forEach(key -> small.update(FIRST_NODE, "a.add", key).result());
        Machine damaged = small.cluster.awaitLeader(0);
        MemoryDisk disk = damaged.drive().diskToDamage();
        for (String name : disk.list()) {
            if (name.startsWith("pages-")) {
                int size = (int) disk.open(name).size();
                disk.open(name).write(0, new byte[size], 0, size);
            }
        }
        return small;
    }

    @Test
    void aDamagedReplicaEndsWithoutWaitingForTheNoteInItsFolder() throws IOException {
        Stage small = withDamagedLeader();
        Machine damaged = small.cluster.awaitLeader(0);
        IntStream.range(0, 400).forEach(key -> small.startUpdate(FIRST_NODE, "a.add", key, null));

        assertThat(small.cluster.timeline().runUntil(() -> !damaged.isUp(), 10_000_000))
                .isTrue();
        assertThat(damaged.drive().list()).doesNotContain("repair-due");
        small.runFor(500);
        assertThat(damaged.drive().list()).contains("repair-due");
    }

    @Test
    void aDamagedPageEndsOnlyItsReplicaWhichIsThenRepaired() throws IOException {
        Stage small = withDamagedLeader();
        Machine damaged = small.cluster.awaitLeader(0);
        Replica neighbour = small.cluster.group(1).getFirst().replica();

        IntStream.range(0, 400)
                .forEach(
                        key -> assertThat(small.update(FIRST_NODE, "a.add", key).outcome())
                                .isEqualTo("2"));

        small.cluster.await(
                "its repair", () -> damaged.isUp() && damaged.replica().isReady());
        assertThat(damaged.replica().status().gauges()).containsEntry("page_repairs", 1L);
        assertThat(small.cluster.group(1).getFirst().replica()).isSameAs(neighbour);
    }

    @Test
    void otherGroupsBytesStandInForHeartbeatsButNotForEver() throws ReflectiveOperationException {
        stage.runFor(5_000);
        Machine follower = cluster.group(0).get(1);
        long term = follower.replica().status().term();
        // It is from no seat, so nobody reads it.
        byte[] full = new Encoder()
                .varint(99)
                .varint(0)
                .bytes(new byte[Bundles.FULL_BYTES])
                .toBytes();
        cluster.machine(FIRST_NODE).pause();

        for (int tenth = 0; tenth < 120; tenth++) {
            replicasOf(FIRST_NODE + 1).receive(FIRST_NODE, full, full.length);
            replicasOf(FIRST_NODE + 2).receive(FIRST_NODE, full, full.length);
            stage.runFor(100);
            if (tenth == 40) {
                assertThat(follower.replica().status().term()).isEqualTo(term);
            }
        }

        assertThat(follower.replica().status().term()).isGreaterThan(term);
    }

    @Test
    void aSaturatedNodeShedsAllLeadsButOneAndTakesThemBackOnlyOnceTheyFit() throws ReflectiveOperationException {
        saturateTheFirstNode();
        for (int second = 0; second < 10; second++) {
            assertThat(leadingNodes()).containsExactly(FIRST_NODE, FIRST_NODE + 1, FIRST_NODE + 1);
            stage.runFor(1_000);
        }

        stage.runFor(20_000);
        assertThat(leadingNodes()).containsOnly(FIRST_NODE);
    }

    @Test
    void shedLeadsStayAwayWhileOneNodeCouldNotDoTheWorkOfBoth() throws ReflectiveOperationException {
        saturateTheFirstNode();
        for (int step = 0; step < 800; step++) {
            for (int node : List.of(FIRST_NODE, FIRST_NODE + 1)) {
                // Only the work of turns counts toward what one node could not do.
                var timers = (Timers) fieldOf(replicasOf(node), "timers");
                timers.load().worked(timers.now() - 32_000, timers.now());
            }
            stage.runFor(50);
            assertThat(leadingNodes()).containsExactly(FIRST_NODE, FIRST_NODE + 1, FIRST_NODE + 1);
        }

        for (int node : List.of(FIRST_NODE, FIRST_NODE + 1)) {
            Load load = ((Timers) fieldOf(replicasOf(node), "timers")).load();
            assertThat(load.busyPercent()).as("busy, but not saturated").isBetween(50, 84);
        }
    }

    @Test
    void aNodeThatIsBusyThoughNotSaturatedIsPassedOver() throws ReflectiveOperationException {
        stage.runFor(5_000);
        var next = (Timers) fieldOf(replicasOf(FIRST_NODE + 1), "timers");

        for (int step = 0; step < 140 && leadingNodes().getLast() == FIRST_NODE; step++) {
            long before = next.now();
            replicasOf(FIRST_NODE).ranJob(FIRST_NODE, 80_000);
            stage.update(FIRST_NODE, "c.add", 0).result();
            stage.runFor(40);
            next.load().worked(next.now() - (next.now() - before) * 7 / 10, next.now());
        }

        assertThat(next.load().busyPercent()).isBetween(60, 84);
        assertThat(leadingNodes()).containsExactly(FIRST_NODE, FIRST_NODE, FIRST_NODE + 2);
    }

    private void saturateTheFirstNode() throws ReflectiveOperationException {
        stage.runFor(5_000);

        for (int step = 0; step < 140; step++) {
            replicasOf(FIRST_NODE).ranJob(FIRST_NODE, 80_000);
            stage.update(FIRST_NODE, "c.add", 0).result();
            stage.runFor(40);
        }
    }

    private List<Integer> leadingNodes() {
        return TOPOLOGY.groupNumbers().stream()
                .map(group -> cluster.awaitLeader(group).holder().node())
                .toList();
    }

    @Test
    void aMalformedBatchIsDroppedAndCostsNoReplicaItsLead() throws ReflectiveOperationException {
        stage.runFor(5_000);
        Machine leader = cluster.awaitLeader(0);
        long term = leader.replica().status().term();
        int sender = cluster.group(0).get(1).node();
        byte[] unknownTag = new Encoder().i64(0).u8(255).toBytes();
        var bundle = new Encoder();
        for (byte[] batch : List.of(new byte[3], unknownTag)) {
            bundle.varint(sender).varint(leader.node()).bytes(batch);
        }

        assertThat(sendersOfDropped(FIRST_NODE + 1, FIRST_NODE, bundle.toBytes()))
                .containsExactly(sender, sender);

        assertThat(stage.update(READER, "a.add", 0).outcome()).isEqualTo("1");
        assertThat(cluster.awaitLeader(0).replica().status().term()).isEqualTo(term);
    }

    /** The simulator's own host takes any malformed batch for a bug, so another stands in while this bundle arrives. */
    private List<Object> sendersOfDropped(int from, int to, byte[] bundle) throws ReflectiveOperationException {
        List<Object> senders = new ArrayList<>();
        InvocationHandler noting = (_, method, arguments) -> {
            assertThat(method.getName()).isEqualTo("dropped");
            return senders.add(arguments[0]);
        };
        NodeReplicas node = replicasOf(to);
        Field host = NodeReplicas.class.getDeclaredField("nodeHost");
        host.setAccessible(true);
        Object usual = host.get(node);
        host.set(node, Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {NodeHost.class}, noting));
        node.receive(from, bundle, bundle.length);
        host.set(node, usual);
        return senders;
    }

    private NodeReplicas replicasOf(int node) throws ReflectiveOperationException {
        return (NodeReplicas) fieldOf(cluster.machine(node), "life", "owner");
    }

    static Object fieldOf(Object root, String... path) throws ReflectiveOperationException {
        Object value = root;
        for (String name : path) {
            Field field = value.getClass().getDeclaredField(name);
            field.setAccessible(true);
            value = field.get(value);
        }
        return value;
    }

    @Test
    void aReaderHearsOfANewLeaderBeforeItsFirstBlock() throws ReflectiveOperationException {
        stage.runFor(5_000);
        Machine heir = cluster.group(0).get(1);
        cluster.awaitLeader(0).breakInvariant();
        cluster.timeline().runUntil(() -> heir.replica().isLeader(), 1_000_000);
        heir.pause();

        stage.runFor(3);

        var leaders = (Leaders) fieldOf(cluster.machine(READER).replica(), "protocols", "submissions", "leaders");
        assertThat(leaders.node(0)).isEqualTo(heir.node());
    }

    @Test
    void aNodesLinksAreNotJudgedWhileItIsStarved() {
        stage.runFor(5_000);
        Machine leader = cluster.awaitLeader(0);

        for (int stall = 0; stall < 40; stall++) {
            if (stall == 20) {
                cluster.network().add(LinkFault.lag(cluster.nodes(_ -> true), Set.of(FIRST_NODE), 60_000));
            }
            stage.startUpdate(READER, "a.add", 0, null);
            leader.pause();
            stage.runFor(Math.min(250, 100 + 10 * stall));
            leader.resume();
            stage.runFor(stall < 20 ? 5 : 400);
        }
        assertThat(cluster.awaitLeader(0)).isSameAs(leader);
        stage.runFor(20_000);
        assertThat(cluster.awaitLeader(0)).as("once only its links are slow").isNotSameAs(leader);
    }

    @Test
    void leadsReturnToANodeOneAtATime() {
        Machine first = cluster.machine(FIRST_NODE);
        first.kill();
        stage.runFor(1_000);
        first.start();
        LongSupplier led = () -> first.housemates().stream()
                .filter(each -> each.replica().isLeader())
                .count();

        cluster.await("a lead to return", () -> led.getAsLong() > 0);
        stage.runFor(600);
        assertThat(led.getAsLong()).isLessThan(3);
        cluster.await("all to return", () -> led.getAsLong() == 3);
    }

    @Test
    void aNodeThatGainsAGroupShrinksTheBudgetsOfItsRunningReplicas() {
        Machine old = cluster.group(0).getFirst();
        Memory memory = old.replica().memory();
        long before = memory.roomForCode();
        old.setHeap(48 << 20);

        cluster.foundGroupsFrom(cluster.awaitLeader(0));
        cluster.begin(NextEpoch.addGroups(TOPOLOGY, 1));
        cluster.machine(FIRST_NODE).hear(cluster.topology());
        cluster.awaitLeader(3);

        assertThat(old.replica().memory()).isSameAs(memory);
        assertThat(memory.roomForCode()).isLessThan(before * 4 / 5);
    }

    @Test
    void aFailedReplicaStartsAgainOnlyOnceItsLastWriteHasEnded() {
        Machine failing = cluster.group(0).getLast();
        failing.drive().slowBy(3_600_000_000L);
        stage.update(FIRST_NODE, "a.add", 0).result();
        stage.runFor(500);

        failing.breakInvariant();
        stage.runFor(5_000);

        assertThat(failing.isUp()).isFalse();
    }

    @Test
    void oneThatKeepsFailingPausesForLongerEachTime() {
        Machine failing = cluster.group(0).getLast();
        List<Long> pauses = new ArrayList<>();
        for (int failure = 0; failure < 4; failure++) {
            long failedAt = cluster.timeline().nowMicros();
            failing.breakInvariant();
            stage.runFor(10);
            cluster.await("it to start again", failing::isUp);
            pauses.add((cluster.timeline().nowMicros() - failedAt) / 1_000_000);
        }

        assertThat(pauses).containsExactly(1L, 2L, 4L, 8L);
    }

    @Test
    void readsThatStayInOneGroupAreNotRationedWhileTheReadersAreDown() {
        cluster.machine(READER).kill();

        List<Stage.Reply> replies = IntStream.range(0, 800)
                .mapToObj(key -> stage.startRead(FIRST_NODE, "b.sum", key))
                .toList();

        assertThat(replies).allMatch(reply -> stage.await(reply).outcome().equals("0"));
    }

    @Test
    void aRunningNodeStartsAnAddedGroupsReplicaAndEndsARemovedOne() {
        cluster.foundGroupsFrom(cluster.awaitLeader(0));
        List<Machine> added = cluster.begin(NextEpoch.addGroups(TOPOLOGY, 1));
        cluster.machine(FIRST_NODE).hear(cluster.topology());
        cluster.awaitLeader(3);

        cluster.begin(NextEpoch.removeGroup(cluster.topology(), 3));
        cluster.machine(FIRST_NODE).hear(cluster.topology());
        stage.runFor(1_000);

        assertThat(added).hasSize(3).noneMatch(Machine::isUp);
        assertThat(stage.update(FIRST_NODE, "c.add", 0).outcome()).isEqualTo("1");
    }

    @Test
    void replicasMoveThroughEveryLayoutAndPowerCutsLoseNoUpdate() {
        cluster.begin(NextEpoch.setReader(TOPOLOGY, FIRST_NODE + 1, true));
        int sum = 0;
        for (int sets : List.of(0, 2, 1)) {
            for (int replica : new NodeSets(cluster.topology()).misplaced(sets)) {
                String expected = Integer.toString(++sum);
                SERVICES.forEach(service -> assertThat(
                                stage.update(READER, service + ".add", 0).outcome())
                        .isEqualTo(expected));
                TOPOLOGY.groupNumbers()
                        .forEach(group -> cluster.group(group).get(replica).kill());
                List<Machine> successors = cluster.begin(NextEpoch.move(cluster.topology(), replica, sets));
                cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
                successors.forEach(Machine::start);
                // Each cut comes later in the successors' way to a vote.
                stage.runFor(5L * sum * sum);
                cluster.machines().forEach(Machine::cutPower);
                cluster.machines().forEach(Machine::start);
                cluster.awaitReady();
                SERVICES.forEach(service -> stage.awaitOutcome(READER, service + ".sum", 0, expected));
            }
            assertThat(cluster.topology().sharedNodes()).hasSize(3 * sets);
            assertThat(cluster.topology().readers()).hasSize(2);
        }
        assertThat(sum).isEqualTo(9);
    }
}
