package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Consenter;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedArchive;
import dev.stillframe.simulator.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole volumes or hosts come back old or damaged, with all the groups that are on them. */
class OldVolumesTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Boolean, String> TEXT = Table.of("text", Boolean.class, String.class);
            @Exposed public static void put(Update cx, String text) { cx.put(TEXT, true, text); }
            @Exposed public static String get(Read cx) { return cx.get(TEXT, true).orElse(""); }
            """);

    private Stage stage;
    private SimulatedCluster cluster;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIdleGroupWaitsWithItsBusyNeighbour(boolean disksReturn) {
        begin(new Topology(4, 3).onSharedNodes(6));
        Map<Machine, MemoryDisk> old = disksOf(0);
        put("last");

        Map<Machine, MemoryDisk> right = restartWith(old, cluster.machines());

        assertThat(leaderless()).containsExactly(0, 2);
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("on the same volumes as g0,"));
        if (disksReturn) {
            restartWith(right, cluster.machines());
        } else {
            Consenter.lookOnce(cluster, Consenter.Wait.DISKS);
        }
        assertServes(disksReturn ? "last" : "kept");
        assertThat(cluster.awaitLeader(2).replica().status().gauges()).containsEntry("last_loss_unix_seconds", 0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void soItDoesIfThatNeighboursCopiesAreDamagedToo(int damaged) {
        begin(new Topology(8, 3).onSharedNodes(6));
        Map<Machine, MemoryDisk> old = disksOf(0);
        cluster.group(0).subList(0, damaged).forEach(machine -> old.put(machine, new MemoryDisk()));
        put("last");

        Map<Machine, MemoryDisk> right = restartWith(old, cluster.machines());

        assertThat(leaderless()).containsExactly(0, 2, 4, 6);
        restartWith(right, cluster.machines());
        assertServes("last");
    }

    /** Any majority of the neighbour has all that it committed, so it needs no more to clear the volumes. */
    @ParameterizedTest
    @CsvSource({"true, 1, true", "true, 2, true", "true, 3, true", "false, 1, false", "false, 2, true"})
    void soItDoesWhileSomeOfThatNeighboursReplicasCannotStart(boolean old, int late, boolean waits) {
        begin(new Topology(8, 3).onSharedNodes(6));
        Map<Machine, MemoryDisk> copies = old ? disksOf(0) : Map.of();
        put("last");
        List<Machine> failing = cluster.group(0).subList(0, late);
        failing.forEach(machine -> machine.drive().failFolder());

        Map<Machine, MemoryDisk> right = restartWith(copies, cluster.machines());

        assertThat(leaderless()).isEqualTo(waits ? List.of(0, 2, 4, 6) : List.of(0));
        failing.forEach(machine -> machine.drive().repair());
        if (old) {
            restartWith(right, cluster.machines());
        }
        assertServes("last");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItDoesUntilANeighbourWithANodeOfItsOwnHasStarted(boolean old) {
        begin(new Topology(4, 1));
        cluster.placeNodes((topology, node) -> new Place(topology.groupOf(node) < 3 ? "a" : "b", null));
        stage.runFor(5_000);
        Map<Machine, MemoryDisk> copies = old ? disksOf(0, 1, 2) : Map.of();
        put("last");
        cluster.machine(0).kill();

        restartWith(copies, cluster.machines().subList(1, 3));

        assertThat(leaderless()).containsExactly(0, 1, 2);
        cluster.machine(0).start();
        stage.runFor(3_000);
        assertThat(leaderless()).isEqualTo(old ? List.of(0, 1, 2) : List.of());
        if (old) {
            cluster.machine(0).kill();
            stage.runFor(20_000);
            assertThat(leaderless()).containsExactly(0, 1, 2);
        }
    }

    @Test
    void firstFoldersFoundNothingBesideAReaderThatKnowsBetter() throws IOException {
        begin(new Topology(2, 3).onSharedNodes(3).withReadersApart(1));
        Map<Machine, MemoryDisk> first = disksOf(0);
        first.replaceAll((_, _) -> new MemoryDisk());
        for (MemoryDisk disk : first.values()) {
            Replica.format(disk);
        }

        Map<Machine, MemoryDisk> right = restartWith(first, List.copyOf(first.keySet()));

        assertThat(leaderless()).hasSize(2);
        restartWith(right, List.copyOf(first.keySet()));
        assertServes("kept");
    }

    @Test
    void theLastOfManyReadersIsAskedToo() {
        begin(new Topology(2, 3).onSharedNodes(3).withReadersApart(5));
        List<Machine> readers =
                cluster.topology().readers().stream().map(cluster::machine).toList();
        stage.read(readers.getLast().node(), "shop.get", "{}").body();
        stage.runFor(5_000);
        Map<Machine, MemoryDisk> old = disksOf(0);
        readers.subList(0, 4).forEach(Machine::kill);
        put("last");

        restartWith(old, cluster.machines());

        assertThat(leaderless()).hasSize(2);
    }

    @Test
    void soItDoesIfOnlyAReaderKnowsBetter() {
        begin(new Topology(6, 3).onSharedNodes(3).withReadersApart(1));
        Map<Machine, MemoryDisk> old = disksOf(0);
        put("last");

        Map<Machine, MemoryDisk> right = restartWith(old, List.copyOf(old.keySet()));

        assertThat(leaderless()).hasSize(6);
        restartWith(right, List.copyOf(old.keySet()));
        assertServes("last");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReadersFilesShowThatAllGroupsHaveGoneBack(boolean startsLate) {
        begin(new Topology(2, 3).onSharedNodes(3).withReadersApart(1));
        Machine reader = cluster.machine(cluster.topology().readers().getFirst());
        stage.read(reader.node(), "shop.get", "{}").body();
        stage.runFor(5_000);
        Map<Machine, MemoryDisk> old = disksOf(0);
        put("last");
        reader.kill();

        restartWith(old, startsLate ? List.copyOf(old.keySet()) : cluster.machines());
        if (startsLate) {
            reader.start();
            stage.runFor(5_000);
        }

        assertThat(Consenter.waiting(cluster, Consenter.Wait.DISKS)).hasSize(2);
        Consenter.lookOnce(cluster, Consenter.Wait.DISKS);
        assertServes("kept");
    }

    @Test
    void soDoesAnArchive() {
        List.of(0, 3).forEach(sharedNodes -> putAllBackBesideAnArchive(sharedNodes, false));
    }

    @Test
    void soDoesOneThatStartsLate() {
        List.of(0, 3).forEach(sharedNodes -> putAllBackBesideAnArchive(sharedNodes, true));
    }

    /** The first group hears the archive before it can serve, and so never gives it a frame. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anArchiveStopsTheOtherGroupsWhileTheFirstWaits(int replicas) {
        begin(new Topology(2, replicas));
        stage.administer(0, 0, new Command.MoveShard("shop", 1)).body();
        startArchive();
        Map<Machine, MemoryDisk> old = disksOf(0, 1);
        stage.administer(0, 0, new Command.MoveShard("shop", 0)).body();
        stage.runFor(5_000);
        put("last");
        stage.runFor(2_000);
        cluster.machines().forEach(Machine::kill);

        Map<Machine, MemoryDisk> right = restartWith(old, cluster.group(0));
        restartWith(Map.of(), cluster.group(1));

        assertThat(groupsWaitingForDisks()).containsExactly(0, 1);
        restartWith(right, cluster.machines());
        assertServes("last");
    }

    @Test
    void anArchiveThatWasPausedBetweenTwoTriesStopsThemToo() {
        begin(new Topology(2, 3).onSharedNodes(3));
        SimulatedArchive archive = startArchive();
        Map<Machine, MemoryDisk> old = disksOf(0);
        put("last");
        stage.runFor(2_000);
        long saved = archive.read().moments().size();
        for (int millis = 0; millis < 2_000 && archive.read().moments().size() == saved; millis += 10) {
            stage.runFor(10);
        }
        archive.pauseFor(Duration.ofSeconds(10));

        Map<Machine, MemoryDisk> right = restartWith(old, cluster.machines());

        assertThat(groupsWaitingForDisks()).contains(0);
        assertThat(stage.read(0, "shop.get", "{}").outcome()).isEqualTo("unavailable");
        restartWith(right, cluster.machines());
        assertServes("last");
    }

    private SimulatedArchive startArchive() {
        var archive = new SimulatedArchive(cluster, 1, Duration.ofDays(1), Duration.ofDays(1));
        archive.start();
        stage.runFor(5_000);
        return archive;
    }

    private List<Integer> groupsWaitingForDisks() {
        return Consenter.waiting(cluster, Consenter.Wait.DISKS).stream()
                .map(Machine::group)
                .toList();
    }

    private void putAllBackBesideAnArchive(int sharedNodes, boolean startsLate) {
        begin(new Topology(2, 3).onSharedNodes(sharedNodes));
        SimulatedArchive archive = startArchive();
        restartWith(Map.of(), cluster.machines());
        assertServes("kept");
        Map<Machine, MemoryDisk> old = disksOf(0, 1);
        put("last");
        stage.runFor(2_000);
        if (startsLate) {
            archive.kill();
        }

        cluster.machines().forEach(Machine::kill);
        stage.runFor(2_000);
        restartWith(old, cluster.machines());
        if (startsLate) {
            archive.start();
            stage.runFor(5_000);
        }

        assertThat(groupsWaitingForDisks()).contains(0);
        assertThat(stage.read(0, "shop.get", "{}").outcome()).isEqualTo("unavailable");
        for (int group = 0; group < 2; group++) {
            Consenter.lookOnce(cluster, Consenter.Wait.DISKS);
            stage.runFor(5_000);
        }
        assertServes("kept");
        assertThat(archive.said()).anyMatch(line -> line.contains("beginning a new series"));
        restartWith(Map.of(), cluster.machines());
        assertServes("kept");
    }

    @Test
    void aHostThatWasAwayShowsThatTheOthersHaveGoneBack() {
        List.of(0, 3).forEach(this::putBackTwoOfThreeHosts);
    }

    private void putBackTwoOfThreeHosts(int sharedNodes) {
        begin(new Topology(3, 3).onSharedNodes(sharedNodes));
        cluster.placeNodes((topology, node) ->
                new Place("host" + topology.seats().get(node).index(), null));
        putBackAllButTheThirdSeats();
    }

    @Test
    void soDoesAZoneThoughTheWitnessesAreOnOtherHosts() {
        begin(new Topology(3, 3).onSharedNodes(6));
        cluster.placeNodes((topology, node) -> new Place(
                "host" + topology.holderOf(node),
                "zone" + topology.seats().get(node).index() % 3));
        putBackAllButTheThirdSeats();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void soDoHostsThatHaveNothingInCommon(int sharedNodes) {
        begin(new Topology(3, 3).onSharedNodes(sharedNodes));
        cluster.placeNodes((topology, node) -> new Place("host" + topology.holderOf(node), null));
        putBackAllButTheThirdSeats();
    }

    private void putBackAllButTheThirdSeats() {
        Map<Machine, MemoryDisk> old = disksOf(0, 1, 2);
        List<Machine> away = old.keySet().stream()
                .filter(each -> cluster.topology().seats().get(each.node()).index() == 2)
                .toList();
        away.forEach(old::remove);
        stage.runFor(1_000);
        away.forEach(Machine::kill);
        stage.runFor(2_000);
        put("last");

        Map<Machine, MemoryDisk> right = restartWith(old, cluster.machines());

        assertThat(Consenter.waiting(cluster, Consenter.Wait.DISKS)).hasSize(3);
        restartWith(right, cluster.machines());
        assertServes("last");
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "3, 0", "3, 6"})
    void witnessesThatStopCleanlyStoreWhatTheyHaveJustHeard(int replicas, int sharedNodes) {
        for (int phaseMillis = 0; phaseMillis < 130; phaseMillis += 45) {
            begin(new Topology(2, replicas).onSharedNodes(sharedNodes));
            Map<Machine, MemoryDisk> old = disksOf(0);
            stage.runFor(phaseMillis);
            stage.update(0, "shop.put", "'last'").body();
            stage.runFor(10);
            cluster.machines().stream().map(Machine::holder).distinct().forEach(Machine::drain);
            stage.runFor(8_000);

            restartWith(old, cluster.machines());

            assertThat(leaderless()).as("after %d ms", phaseMillis).containsExactly(0);
        }
    }

    @Test
    void theNeighboursOfAGroupThatIsGoneGoOnWithConsent() {
        begin(new Topology(8, 3).onSharedNodes(6));
        Map<Machine, MemoryDisk> empty = new LinkedHashMap<>();
        cluster.group(6).forEach(machine -> empty.put(machine, new MemoryDisk()));

        restartWith(empty, cluster.machines());

        assertThat(leaderless()).containsExactly(0, 2, 4, 6);
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("on the same volumes as g6,"));
        Consenter.lookOnce(cluster, Consenter.Wait.WITNESSES);
        stage.runFor(3_000);
        assertThat(leaderless()).containsExactly(6);
        assertThat(cluster.awaitLeader(0).replica().status().gauges()).containsEntry("last_loss_unix_seconds", 0L);
    }

    @Test
    void groupsWithNodesOfTheirOwnHaveWitnessesOnOtherHosts() {
        begin(new Topology(8, 1));
        cluster.placeNodes((topology, node) -> new Place(topology.groupOf(node) < 4 ? "a" : "b", null));
        stage.administer(0, 0, new Command.MoveShard("shop", 7)).body();
        stage.runFor(5_000);
        Map<Machine, MemoryDisk> old = disksOf(4, 5, 6, 7);
        put("last");

        Map<Machine, MemoryDisk> right = restartWith(old, cluster.machines());

        assertThat(leaderless()).containsExactly(4, 5, 6, 7);
        restartWith(right, cluster.machines());
        assertServes("last");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void groupsWhoseBestLogsHaveNoStateVouchForEachOther(int sharedNodes) throws IOException {
        begin(new Topology(3, 3).onSharedNodes(sharedNodes));
        damageTheLastToStop(0, 1, 2);

        restartWith(Map.of(), cluster.machines());

        assertServes("kept");
    }

    @Test
    void aWitnessWhoseBestLogHasNoStateStillKnowsOfOldDisks() throws IOException {
        begin(new Topology(2, 3));
        Map<Machine, MemoryDisk> old = disksOf(0);
        put("last");
        damageTheLastToStop(1);

        restartWith(old, cluster.machines());

        assertThat(leaderless()).contains(0);
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("are old copies: other nodes know"));
    }

    /** Each of those leaders has its group's longest log, and its only checkpoint, which is later than any change of its rows. */
    private void damageTheLastToStop(int... groups) throws IOException {
        List<Machine> last = IntStream.of(groups).mapToObj(cluster::awaitLeader).toList();
        for (Machine leader : last) {
            leader.housemates().forEach(each -> each.setLimits(Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 2 << 10)));
            leader.holder().kill();
            leader.holder().start();
            cluster.awaitReady();
        }
        stage.runFor(40_000);
        assertThat(last).allMatch(leader -> leader.replica().isLeader());
        cluster.machines().stream()
                .filter(each ->
                        last.stream().noneMatch(leader -> leader.housemates().contains(each)))
                .forEach(Machine::kill);
        stage.runFor(500);
        cluster.machines().forEach(Machine::kill);
        for (Machine leader : last) {
            MemoryDisk disk = leader.drive().diskToDamage();
            List<String> pages = disk.list().stream()
                    .filter(name -> name.startsWith("pages-"))
                    .toList();
            assertThat(pages).isNotEmpty();
            for (String name : pages) {
                int size = (int) disk.open(name).size();
                disk.open(name).write(size / 2, new byte[size / 2], 0, size / 2);
            }
        }
    }

    private void begin(Topology topology) {
        stage = new Stage(JAR, topology, Limits.DEFAULTS, 256 << 20, 1);
        cluster = stage.cluster;
        put("kept");
        stage.runFor(3_000);
    }

    private void put(String text) {
        stage.update(0, "shop.put", "'" + text + "'").body();
        stage.runFor(1_000);
    }

    private List<Integer> leaderless() {
        return cluster.topology().groupNumbers().stream()
                .filter(group -> cluster.leader(group).isEmpty())
                .toList();
    }

    /** With all else that is on their nodes. */
    private Map<Machine, MemoryDisk> disksOf(int... groups) {
        Map<Machine, MemoryDisk> copies = new LinkedHashMap<>();
        IntStream.of(groups)
                .boxed()
                .flatMap(group -> cluster.group(group).stream())
                .flatMap(machine -> machine.housemates().stream())
                .forEach(machine -> copies.put(machine, machine.drive().disk().copy()));
        return copies;
    }

    /** Returns the disks that it took out. */
    private Map<Machine, MemoryDisk> restartWith(Map<Machine, MemoryDisk> disks, List<Machine> machines) {
        machines.forEach(Machine::kill);
        Map<Machine, MemoryDisk> before = new LinkedHashMap<>();
        disks.forEach((machine, disk) -> {
            before.put(machine, machine.drive().disk().copy());
            machine.drive().insert(disk);
        });
        machines.forEach(machine -> machine.holder().start());
        stage.runFor(20_000);
        return before;
    }

    private void assertServes(String text) {
        stage.runFor(3_000);
        cluster.awaitReady();
        assertThat(stage.read(0, "shop.get", "{}", Consistency.FRESH, false).outcome())
                .isEqualTo("'" + text + "'");
    }
}
