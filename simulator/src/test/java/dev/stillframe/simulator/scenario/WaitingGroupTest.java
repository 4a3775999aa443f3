package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Consenter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that may have forgotten something serves nothing, until its disks return, its witnesses answer or an operator consents. */
class WaitingGroupTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = Price.class) class Shop {}
            @Service(name = "price") class Price {
                static final Table<Boolean, String> TEXT = Table.of("text", Boolean.class, String.class);
                @Exposed public static long put(Update cx, String text) { cx.put(TEXT, true, text); return cx.newId(); }
                @Exposed public static String get(Read cx) { return cx.get(TEXT, true).orElse(""); }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE);

    private Stage stage;
    private SimulatedCluster cluster;

    /** Of the replicas that have the last update, the first few come back empty, and the others on old copies. */
    @ParameterizedTest
    @CsvSource({
        "1, 1, 1, 0", "1, 3, 2, 0", "2, 3, 2, 0", "2, 5, 3, 0", "2, 7, 4, 0", "2, 3, 2, 3", "3, 5, 3, 5",
        "2, 1, 0, 0", "2, 3, 0, 0", "3, 3, 1, 0", "5, 5, 2, 0", "2, 7, 3, 0", "2, 3, 0, 6", "2, 3, 1, 6"
    })
    void itIsWholeAgainWhenTheDisksOfItsMajorityReturn(int groups, int replicas, int empty, int sharedNodes) {
        var topology = new Topology(groups, replicas);
        begin(sharedNodes > 0 ? topology.onSharedNodes(sharedNodes) : topology);
        List<Machine> majority = cluster.group(0).subList(0, replicas / 2 + 1);
        Map<Machine, MemoryDisk> wrong = disksOf(majority);
        disksOf(majority.subList(0, empty)).keySet().forEach(machine -> wrong.put(machine, new MemoryDisk()));
        cluster.group(0).subList(majority.size(), replicas).forEach(Machine::kill);
        stage.runFor(2_000);
        put("last");
        Map<Machine, MemoryDisk> right = restartAllWith(wrong);

        assertWaits(Consenter.Wait.DISKS, empty == majority.size() ? "which are empty or damaged" : "are old copies");
        assertRefuses();

        restartAllWith(right);
        assertServes("last");
        assertThat(lastLoss()).isZero();
    }

    @Test
    void mostOfTheRightDisksAreEnoughBesideAnOldOne() {
        begin(new Topology(2, 3));
        Map<Machine, MemoryDisk> old = disksOf(cluster.group(0));
        put("last");
        Map<Machine, MemoryDisk> right = restartAllWith(old);
        assertWaits(Consenter.Wait.DISKS, "are old copies");

        restartAllWith(Map.of(cluster.machine(2), right.get(cluster.machine(2))));
        assertWaits(Consenter.Wait.DISKS, "it waits for the disks of g0-r0, g0-r1");
        restartAllWith(Map.of(cluster.machine(1), right.get(cluster.machine(1))));

        assertServes("last");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soIsAShardThatHadJustArrived(boolean empty) {
        begin(new Topology(2, 3));
        Map<Machine, MemoryDisk> wrong = disksOf(cluster.group(1).subList(0, 2));
        wrong.replaceAll((_, old) -> empty ? new MemoryDisk() : old);
        cluster.machine(5).kill();
        moveThePrice();
        Map<Machine, MemoryDisk> right = restartAllWith(wrong);

        assertThat(Consenter.waiting(cluster, Consenter.Wait.DISKS))
                .map(Machine::group)
                .containsExactly(1);
        assertThat(get(0)).isEqualTo("unavailable");

        restartAllWith(right);
        assertServes("kept");
    }

    /** The groups next to it in number are on its own nodes, and go back with it. */
    @Test
    void aGrownClusterNoticesThatOneSetOfNodesWentBack() {
        List.of(0, 7).forEach(this::putBackTheNodesOf);
    }

    private void putBackTheNodesOf(int group) {
        Topology grown = NextEpoch.addGroupsOnNewNodes(new Topology(4, 1).onSharedNodes(1), 4);
        begin(new Topology(0, 8, 1, 1, grown.seats()));
        if (group != 0) {
            stage.administer(0, 0, new Command.MoveShard("price", group)).body();
            stage.runFor(2_000);
        }
        Map<Machine, MemoryDisk> old = disksOf(cluster.group(group));
        // A group that has changed nothing would go on.
        cluster.deploy(TestJars.compile(SOURCE.replace("cx.newId()", "0")), 1);
        put("last");

        Map<Machine, MemoryDisk> right = restartAllWith(old);

        assertThat(Consenter.waiting(cluster, Consenter.Wait.DISKS))
                .map(Machine::group)
                .contains(group);
        assertRefuses();
        restartAllWith(right);
        assertServes("last");
    }

    @Test
    void aGroupWithNoDiskAtAllIsNotToldToForceAnElection() {
        begin(new Topology(1, 3));
        Map<Machine, MemoryDisk> empty = disksOf(cluster.group(0));
        empty.replaceAll((_, _) -> new MemoryDisk());

        restartAllWith(empty);

        assertWaits(Consenter.Wait.DISKS, "stillframe restore");
        assertThat(stage.warnings()).noneMatch(warning -> warning.contains("force-election"));
    }

    @Test
    void itTakesNoUpdateForAShardThatHadLeft() {
        begin(new Topology(2, 1));
        Map<Machine, MemoryDisk> old = disksOf(cluster.group(0));
        moveThePrice();
        cluster.isolate(node -> node == 0);
        restartAllWith(old);

        assertWaits(Consenter.Wait.WITNESSES, "Start every replica of g1,");
        assertRefuses();
        cluster.network().heal();
        stage.runFor(2_000);
        assertWaits(Consenter.Wait.DISKS, "are old copies");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void afterConsentItRefusesTheLostTokensAndShowsTheLoss(boolean empty) {
        begin(new Topology(2, 3));
        Map<Machine, MemoryDisk> wrong = disksOf(cluster.group(0).subList(0, 2));
        wrong.replaceAll((_, old) -> empty ? new MemoryDisk() : old);
        cluster.machine(2).kill();
        String lost = put("lost");
        restartAllWith(wrong);

        Consenter.lookOnce(cluster, Consenter.Wait.DISKS);

        assertServes("kept");
        assertThat(stage.readAfter(lost, 0, "price.get", "{}").code()).isEqualTo("bad_token");
        assertThat(lastLoss()).isPositive();
        restartAllWith(Map.of());
        assertServes("kept");
    }

    /** The first consent was to go on without a witness, and did not cover what the group took afterwards. */
    @Test
    void aLossThatShowsAfterItHasServedNeedsAnotherConsent() {
        List.of(0L, 3_600_000_000L).forEach(this::serveAloneAndLearnOfALoss);
    }

    private void serveAloneAndLearnOfALoss(long slowMicros) {
        begin(new Topology(2, 1));
        Map<Machine, MemoryDisk> old = disksOf(cluster.group(0));
        stage.runFor(20_000);
        moveThePrice();
        cluster.isolate(node -> node == 0);
        cluster.machine(0).clocks().misset(-slowMicros);
        restartAllWith(old);
        stage.forgoWitnessesAfter(0);
        stage.runFor(1_000);
        put("alone");

        cluster.network().heal();
        stage.runFor(3_000);
        assertThat(stage.read(0, "price.get", "{}").outcome()).isNotEqualTo("'alone'");
        restartAllWith(Map.of());

        assertWaits(Consenter.Wait.DISKS, "has served without them");
        Consenter.lookOnce(cluster, Consenter.Wait.DISKS);
        assertServes("kept");
    }

    /** The survivor's log goes on past the start of the lost leader's term, so only a witness shows where the loss began. */
    @Test
    void oneLossNeedsOnlyOneConsent() {
        List.of(0, 60, 120, 180).forEach(this::loseTheSuccessorsOfACutOffLeader);
    }

    private void loseTheSuccessorsOfACutOffLeader(int phaseMillis) {
        begin(new Topology(2, 3));
        stage.runFor(phaseMillis);
        cluster.isolate(node -> node == 0);
        for (int step = 0; step < 30; step++) {
            cluster.administer(0, 0, new Command.Barrier(false), _ -> {});
            stage.runFor(20);
        }
        stage.runFor(2_000);
        for (Machine lost : cluster.group(0).subList(1, 3)) {
            lost.kill();
            lost.drive().insert(new MemoryDisk());
            lost.start();
        }
        cluster.network().heal();
        cluster.network().loseEvery(Tag.WITNESS);
        cluster.group(1).forEach(Machine::kill);
        cluster.group(1).forEach(Machine::start);
        stage.forgoWitnessesAfter(2_000);

        Consenter.lookOnce(cluster, Consenter.Wait.DISKS);
        stage.runFor(12_000);
        cluster.network().loseEvery(null);

        stage.runFor(2_000);
        assertServes("kept");
    }

    /** The only witness of the loss hears the new history through other groups, and then restarts, before it reaches g0. */
    @Test
    void aWitnessThatWasAwayStillTellsLater() {
        begin(new Topology(4, 1));
        Map<Machine, MemoryDisk> old = disksOf(cluster.group(0));
        List.of(1, 2).forEach(node -> cluster.machine(node).kill());
        put("lost");
        cluster.isolate(node -> node == 3);
        restartAllWith(old);
        stage.forgoWitnessesAfter(0);
        assertThat(get(0)).isEqualTo("'kept'");
        cluster.machine(0).pause();
        cluster.network().heal();
        stage.runFor(3_000);
        cluster.machine(3).kill();
        cluster.machine(3).start();
        stage.runFor(15_000);

        cluster.machine(0).resume();
        stage.runFor(3_000);

        assertWaits(Consenter.Wait.DISKS, "has served without them");
        assertRefuses();
    }

    @Test
    void itHearsASlowWitnessOutThoughMostHaveAnswered() {
        begin(new Topology(4, 1));
        Map<Machine, MemoryDisk> old = disksOf(cluster.group(0));
        List.of(1, 2).forEach(node -> cluster.machine(node).kill());
        put("lost");
        cluster.machine(3).kill();
        cluster.network().add(LinkFault.lag(Set.of(3), Set.of(0, 1, 2), 1_000_000));

        restartAllWith(old);

        assertWaits(Consenter.Wait.DISKS, "are old copies");
        assertThat(cluster.leader(0)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 3, false", "2, 1, false", "3, 3, false", "3, 3, true", "7, 1, false", "20, 1, false"})
    void groupsThatRestartOneAfterAnotherNeedNoCommand(int groups, int replicas, boolean shared) {
        var topology = new Topology(groups, replicas);
        begin(shared ? topology.onSharedNodes(replicas) : topology);
        cluster.machines().forEach(Machine::cutPower);

        for (Machine machine : cluster.machines().reversed()) {
            machine.holder().start();
            stage.runFor(700);
        }

        assertServes("kept");
        assertThat(lastLoss()).isZero();
    }

    @Test
    void mostOfItsWitnessesAreEnough() {
        restartWithoutTheSecondGroup(2, false);
        restartWithoutTheSecondGroup(3, false);
        restartWithoutTheSecondGroup(4, true);
    }

    private void restartWithoutTheSecondGroup(int groups, boolean serves) {
        begin(new Topology(groups, 1));
        cluster.machines().forEach(Machine::kill);

        cluster.machines().stream().filter(machine -> machine.node() != 1).forEach(Machine::start);
        stage.runFor(4_000);

        assertThat(get(0)).isEqualTo(serves ? "'kept'" : "unavailable");
        stage.forgoWitnessesAfter(0);
        stage.runFor(1_000);
        assertThat(get(0)).isEqualTo("'kept'");
        assertThat(lastLoss()).isZero();
    }

    @Test
    void aClusterOfOneNodeGoesOnWithoutABrokenWitness() {
        begin(new Topology(2, 1).onSharedNodes(1));

        restartAllWith(Map.of(cluster.machine(1), new MemoryDisk()));
        stage.runFor(3_000);

        assertThat(get(0)).isEqualTo("'kept'");
    }

    @Test
    void idleWitnessesWriteNothing() {
        begin(new Topology(4, 1));
        stage.runFor(70_000);
        List<String> before = stateHashes();

        stage.runFor(5_000);

        assertThat(stateHashes()).isEqualTo(before);
    }

    private void begin(Topology topology) {
        stage = new Stage(JAR, topology, Limits.DEFAULTS, 256 << 20, 1);
        cluster = stage.cluster;
        put("kept");
    }

    /** Returns its token, once the witnesses have had time to store its seal. */
    private String put(String text) {
        String token = stage.update(0, "price.put", "'" + text + "'")
                .body()
                .get("token")
                .asText();
        stage.runFor(1_000);
        return token;
    }

    private void moveThePrice() {
        stage.administer(0, 0, new Command.MoveShard("price", 1)).body();
        stage.runFor(2_000);
    }

    private String get(int node) {
        return stage.read(node, "price.get", "{}", Consistency.FRESH, false).outcome();
    }

    /** With all else that is on their nodes. */
    private static Map<Machine, MemoryDisk> disksOf(List<Machine> machines) {
        Map<Machine, MemoryDisk> copies = new LinkedHashMap<>();
        machines.stream()
                .flatMap(machine -> machine.housemates().stream())
                .forEach(machine -> copies.put(machine, machine.drive().disk().copy()));
        return copies;
    }

    /** So that no node remembers anything. Returns the disks that it took out. */
    private Map<Machine, MemoryDisk> restartAllWith(Map<Machine, MemoryDisk> disks) {
        stage.runFor(1_000);
        cluster.machines().forEach(Machine::kill);
        Map<Machine, MemoryDisk> before = disksOf(List.copyOf(disks.keySet()));
        disks.forEach((machine, disk) -> machine.drive().insert(disk));
        cluster.machines().forEach(machine -> machine.holder().start());
        stage.runFor(4_000);
        return before;
    }

    private void assertWaits(Consenter.Wait wait, String words) {
        assertThat(Consenter.waiting(cluster, wait)).map(Machine::group).contains(0);
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains(words));
        assertThat(cluster.group(0)).noneMatch(machine -> machine.replica().isReady());
    }

    private void assertRefuses() {
        assertThat(cluster.group(0))
                .allSatisfy(each -> assertThat(get(each.node())).isEqualTo("unavailable"));
        assertThat(stage.update(0, "price.put", "'no'").code()).isNotEqualTo("ok");
    }

    private void assertServes(String text) {
        stage.runFor(3_000);
        cluster.awaitReady();
        assertThat(cluster.machines())
                .allSatisfy(each -> assertThat(get(each.node())).isEqualTo("'" + text + "'"));
    }

    private List<String> stateHashes() {
        return cluster.machines().stream()
                .map(machine -> HexFormat.of()
                        .formatHex(machine.replica().tip().header().root()))
                .toList();
    }

    private long lastLoss() {
        return cluster.awaitLeader(0).replica().status().gauges().get("last_loss_unix_seconds");
    }
}
