package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group converts an earlier release's state before it takes work, whatever befalls its replicas meanwhile. */
class ConversionTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "bank", services = {Accounts.class, Audit.class}) class Bank {}
            @Service(name = "accounts", shards = 2) class Accounts {
                static final Table<Integer, Integer> ALL = Table.of("all", Integer.class, Integer.class).shardedByKey();
                @Exposed public static String add(Update cx, @ShardKey int id) {
                    int sum = cx.get(ALL, id).orElse(0) + 1;
                    cx.put(ALL, id, sum);
                    cx.send(Audit::note, id);
                    return sum + " ".repeat(4000);
                }
                @Exposed public static int sum(Read cx, @ShardKey int id) { return cx.get(ALL, id).orElse(0); }
            }
            @Service(name = "audit") class Audit {
                static final Table<Integer, Integer> SEEN = Table.of("seen", Integer.class, Integer.class);
                public static void note(Update cx, int id) { cx.put(SEEN, 0, cx.get(SEEN, 0).orElse(0) + 1); }
                @Exposed public static int seen(Read cx) { return cx.get(SEEN, 0).orElse(0); }
            }
            """);

    /** Their replies take each group several blocks to convert. */
    private static final int KEYS = 1_000;

    private static final int ACCOUNTS = 10;
    private static final int ROUNDS = 4;

    /** A second, by a node's clock, which may run a little fast. */
    private static final long READ_DEADLINE_MICROS = 999_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyKeyMessageAndRowOutlastsFaultsInTheMiddle(long seed) {
        var random = new SplittableRandom(seed);
        SimulatedCluster cluster =
                withKeys(random.nextInt(3) == 0 ? 1 : 3, Limits.DEFAULTS, seed).stopped(_ -> 1);
        var stage = new Stage(cluster);
        Map<Stage.Reply, Integer> retries = new LinkedHashMap<>();
        List<Stage.Reply> reads = new ArrayList<>();
        int interrupted = 0;
        for (int round = 0; round < ROUNDS; round++) {
            cluster.machines().forEach(Machine::start);
            int group = random.nextInt(2);
            cluster.timeline()
                    .runUntil(
                            () -> cluster.leader(group)
                                    .filter(ConversionTest::isConverting)
                                    .isPresent(),
                            3_000_000);
            Machine leader = cluster.awaitLeader(group);
            int key = random.nextInt(KEYS);
            retries.put(stage.startUpdate(leader.node(), "accounts.add", key % ACCOUNTS, "k" + key), key);
            reads.add(stage.startRead(leader.node(), "accounts.sum", key % ACCOUNTS));
            cluster.timeline().runFor(random.nextInt(2_000));
            interrupted += isConverting(leader) ? 1 : 0;
            strike(cluster, leader, random);
            stage.runFor(random.nextInt(1_500));
            cluster.network().heal();
            cluster.machines().forEach(Machine::resume);
        }
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        stage.runFor(3_000);

        retries.forEach((reply, key) ->
                assertThat(stage.await(reply).outcome()).isIn(replyTo(key), "unavailable", "outcome_unknown"));
        reads.forEach(reply -> assertRightOrFairlyRefused(stage.await(reply)));
        assertWhole(stage);
        assertThat(interrupted).as("conversions that a fault has interrupted").isPositive();
    }

    @Test
    void theKeysThenExpireAndLeaveNothing() {
        Stage stage = withKeys(3, Limits.DEFAULTS.with(Limit.IDEMPOTENCY_MS, 10_000), 1)
                .start();
        assertThat(keyBytes(stage)).isGreaterThan(KEYS / 4 * 1_000);
        stage.runFor(7_000);
        assertThat(stage.await(stage.startUpdate(0, "accounts.add", 0, "k0")).outcome())
                .isEqualTo(replyTo(0));

        stage.runFor(5_000);

        assertThat(keyBytes(stage)).isZero();
    }

    @Test
    void theyMoveWithTheirShardAndOutlastARestore() {
        Stage stage = withKeys(3, Limits.DEFAULTS, 1).start();
        stage.administer(0, 1, new Command.MoveShard("accounts-1", 0)).body();
        stage.runFor(3_000);
        assertThat(stage.cluster.machine(0).replica().catalog().groupOf("accounts-1", 1))
                .isZero();
        var backup = new SimulatedBackup(stage.cluster, List.of(stage.cluster.machine(0), stage.cluster.machine(3)));
        stage.cluster.await("a backup", backup::isFinished);

        assertWhole(new Stage(backup.restore(1, 2)));
    }

    @Test
    void aRemovalThatWasGivenUpEndsWithItsEpoch() {
        Stage stage = new FirstRelease(JAR, 4)
                .put(
                        3,
                        PlatformRow.RETIREMENT.key().toBytes(),
                        new Encoder().i64(1).toBytes())
                .start();
        Topology next = NextEpoch.addGroups(stage.cluster.topology(), 1);
        stage.cluster.foundGroupsFrom(stage.cluster.machine(0));
        stage.cluster.begin(next).forEach(Machine::start);
        stage.cluster.machines().forEach(machine -> machine.hear(next));
        stage.runFor(3_000);

        stage.administer(0, 1, new Command.MoveShard("accounts-1", 3)).body();
        stage.runFor(3_000);

        assertThat(stage.cluster.machine(0).replica().catalog().groupOf("accounts-1", 1))
                .isEqualTo(3);
    }

    @Test
    void aGroupThatWentOnAfterAForcedElectionRejoinsWithNoTimeLost() {
        var stage = new Stage(new FirstRelease(JAR, 2)
                .update("accounts.add", 0, "k")
                .stopped(group -> group == 0 ? Raft.TERMS_IN_ERA : 1));
        stage.cluster.group(1).forEach(Machine::start);
        stage.forgoWitnessesAfter(1_000);
        stage.runFor(2_000);
        int inSecondGroup = IntStream.range(0, ACCOUNTS)
                .filter(id -> stage.update(3, "accounts-1.add", id).code().equals("ok"))
                .findFirst()
                .orElseThrow();
        String token = stage.update(3, "accounts.add", inSecondGroup)
                .body()
                .get("token")
                .asText();

        stage.cluster.group(0).forEach(Machine::start);
        stage.cluster.awaitReady();

        assertThat(stage.readAfter(token, 0, "audit.seen", "{}").code()).isEqualTo("ok");
    }

    private static FirstRelease withKeys(int replicas, Limits limits, long seed) {
        var old = new FirstRelease(JAR, new Topology(2, replicas), limits, 256 << 20, seed);
        for (int key = 0; key < KEYS; key++) {
            old.update("accounts.add", key % ACCOUNTS, "k" + key);
            if (key % 50 == 0) {
                old.endBlocks();
            }
        }
        return old;
    }

    /** Whether it has certified the conversion's first block, and not its last. */
    private static boolean isConverting(Machine leader) {
        Header certified = Header.read(new Decoder(leader.replica().founding()));
        return certified.format() == Header.FORMAT && certified.regime().version() < Version.OLDEST;
    }

    private static void strike(SimulatedCluster cluster, Machine leader, SplittableRandom random) {
        switch (random.nextInt(5)) {
            case 0 -> leader.kill();
            case 1 -> leader.cutPower();
            case 2 -> leader.pause();
            case 3 -> cluster.isolate(node -> node == leader.node());
            default -> cluster.machines().forEach(Machine::cutPower);
        }
    }

    /** A read may wait out its time at a leader that is paused or cut off, and may lose its connection to one that is killed. */
    private static void assertRightOrFairlyRefused(Stage.Reply read) {
        switch (read.code()) {
            case "deadline" -> assertThat(read.tookMicros()).isGreaterThanOrEqualTo(READ_DEADLINE_MICROS);
            case "outcome_unknown" -> assertThat(read.message()).isEqualTo(Machine.LOST.message());
            default -> assertThat(read.outcome()).isIn("" + KEYS / ACCOUNTS, "unavailable");
        }
    }

    private static void assertWhole(Stage stage) {
        for (int first = 0; first < KEYS; first += 100) {
            int from = first;
            List<Stage.Reply> retries = IntStream.range(from, from + 100)
                    .mapToObj(key -> stage.startUpdate(0, "accounts.add", key % ACCOUNTS, "k" + key))
                    .toList();
            for (int i = 0; i < retries.size(); i++) {
                assertThat(stage.await(retries.get(i)).outcome())
                        .as("key %d", from + i)
                        .isEqualTo(replyTo(from + i));
            }
        }
        assertThat(stage.await(stage.startUpdate(0, "accounts.add", " 0", "k0")).outcome())
                .isEqualTo(replyTo(0));
        assertThat(IntStream.range(0, ACCOUNTS))
                .map(id -> stage.read(0, "accounts.sum", id).outcome())
                .containsOnly("" + KEYS / ACCOUNTS);
        assertThat(stage.read(0, "audit.seen", "{}").outcome()).isEqualTo("" + KEYS);
        stage.assertUnharmed();
    }

    private static String replyTo(int key) {
        return "'" + (key / ACCOUNTS + 1) + " ".repeat(4000) + "'";
    }

    private static long keyBytes(Stage stage) {
        return stage.cluster.awaitLeader(0).replica().status().gauges().get("idempotency_bytes");
    }
}
