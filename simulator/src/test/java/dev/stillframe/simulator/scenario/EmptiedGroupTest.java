package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.across.backup.Restoration;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.checkpoint.StateFiles;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that has run loses every disk, and is founded again: by a forced election, or on a copy of its first files. */
class EmptiedGroupTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Orders.class, Stock.class}) class Shop {}
            @Service(name = "orders") class Orders {
                @Exposed public static void send(Update cx, int n) { cx.send(Stock::take, n); }
            }
            @Service(name = "stock") class Stock {
                static final Table<Integer, Boolean> GOT = Table.of("got", Integer.class, Boolean.class);
                public static void take(Update cx, int n) { cx.put(GOT, n, true); }
                @Exposed public static List<Integer> got(Read cx) { return cx.scan(GOT, null, null, 100).stream().map(Row::key).toList(); }
            }
            """);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFirstStateThatIsCopiedBesideTheLogOfAGroupThatBeganWithNoneIsNotUsed(boolean converted) throws IOException {
        var stage = new Stage(JAR, 1);
        stage.update(0, "orders.send", 1).result();
        stage.runFor(1_000);
        Header header = Header.origin(Snapshot.EMPTY);
        for (Machine machine : stage.cluster.group(0)) {
            machine.kill();
            StateFiles.seed(
                    machine.drive().disk(),
                    new Restoration(1, List.of(header), new SplittableRandom(1))
                            .firstCheckpoint(AppliedBlock.base(header, Snapshot.EMPTY)));
            if (converted) {
                StateFiles.vacateSeededName(machine.drive().disk());
            }
        }

        stage.cluster.group(0).forEach(Machine::start);
        stage.cluster.awaitReady();

        assertThat(stage.read(0, "stock.got", "{}").outcome()).isEqualTo("[1]");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void itStaysApartUntilItAgreesWithTheOthersAndThenLosesNoMessage(int replicas) {
        var stage = new Stage(JAR, new Topology(2, replicas), Limits.DEFAULTS, 64 << 20, 1);
        stage.update(0, "orders.send", 1).result();
        stage.runFor(1_000);
        for (Machine machine : stage.cluster.group(0)) {
            machine.kill();
            machine.drive().insert(new MemoryDisk());
        }
        stage.cluster.group(0).forEach(Machine::start);
        stage.runFor(3_000);
        stage.cluster.machine(0).replica().forceElection();
        stage.runFor(5_000);

        assertThat(stage.cluster.tryDeploy(replicas, JAR, 1)).isInstanceOf(Answer.class);
        stage.cluster.awaitReady();
        stage.update(0, "orders.send", 2).result();
        stage.runFor(1_000);

        assertThat(stage.read(replicas, "stock.got", "{}").outcome()).isEqualTo("[1,2]");
    }

    /** After a full stop, no node remembers that the group has had a leader. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, true"})
    void soItDoesOnItsFirstFiles(int replicas, boolean fullStop) throws IOException {
        var stage = new Stage(JAR, new Topology(2, replicas), Limits.DEFAULTS, 64 << 20, 1).consentingToLosses();
        stage.update(0, "orders.send", 1).result();
        stage.runFor(1_000);
        (fullStop ? stage.cluster.machines() : stage.cluster.group(0)).forEach(Machine::kill);
        for (Machine machine : stage.cluster.group(0)) {
            var first = new MemoryDisk();
            Replica.format(first);
            machine.drive().insert(first);
            machine.start();
        }
        stage.runFor(3_000);
        stage.cluster.machines().stream().filter(machine -> !machine.isUp()).forEach(Machine::start);
        stage.runFor(5_000);

        assertThat(stage.cluster.tryDeploy(0, JAR, 1)).isInstanceOf(Answer.class);
        stage.cluster.awaitReady();
        stage.update(0, "orders.send", 2).result();
        stage.runFor(1_000);

        assertThat(stage.read(replicas, "stock.got", "{}").outcome()).isEqualTo("[1,2]");
    }

    /** These first files hold the application, so no deployment need follow. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneThatWasAdded(boolean fullStop) throws IOException {
        var stage = new Stage(JAR, new Topology(1, 1), Limits.DEFAULTS, 64 << 20, 1).consentingToLosses();
        SimulatedCluster cluster = stage.cluster;
        cluster.foundGroupsFrom(cluster.machine(0));
        Machine added =
                cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).getFirst();
        var first = new MemoryDisk();
        Replica.format(first, Founding.checkpointOf(cluster.machine(0).replica().founding()));
        added.start();
        cluster.machine(0).hear(cluster.topology());
        stage.runFor(5_000);
        stage.administer(0, 0, new Command.MoveShard("orders", 1)).body();
        stage.runFor(2_000);
        stage.update(0, "orders.send", 1).result();
        stage.runFor(1_000);

        (fullStop ? cluster.machines() : List.of(added)).forEach(Machine::kill);
        added.drive().insert(first);
        cluster.machines().stream().filter(machine -> !machine.isUp()).forEach(Machine::start);
        stage.runFor(8_000);
        stage.update(0, "orders.send", 2).result();
        stage.runFor(1_000);

        assertThat(stage.read(0, "stock.got", "{}").outcome()).isEqualTo("[1,2]");
    }
}
