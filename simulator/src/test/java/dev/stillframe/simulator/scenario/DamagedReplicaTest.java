package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.replica.Status;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica whose state has rotted finds out from its digest, stops serving, says so, and rebuilds from its peers. */
class DamagedReplicaTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<String, String> ROWS = Table.of("rows", String.class, String.class);

            @Exposed public static void open(Update cx) { cx.put(ROWS, "balance", "exactly 100"); }

            @Exposed public static String copy(Update cx) {
                String balance = cx.get(ROWS, "balance").get();
                cx.put(ROWS, "copy", balance);
                return balance;
            }

            @Exposed public static void check(Update cx) {
                if (!cx.get(ROWS, "balance").get().endsWith("100")) { throw new Rejected("not enough"); }
            }

            @Exposed public static String get(Read cx, String key) { return cx.get(ROWS, key).orElse(null); }

            @Exposed public static String page(Read cx) { return cx.call(Shop::balance, 0); }

            public static String balance(Read cx, int unused) { return cx.call(Shop::get, "balance"); }
            """);

    @ParameterizedTest(name = "leader: {0}")
    @ValueSource(booleans = {false, true})
    void itIsOutvotedAndMended(boolean leads) throws IllegalAccessException {
        Stage stage = new Stage(JAR, 2);
        SimulatedCluster cluster = stage.cluster;
        stage.update(0, "shop.open", "{}").result();
        stage.runFor(500);
        Machine victim = cluster.machine((cluster.awaitLeader(0).node() + (leads ? 0 : 1)) % 3);
        victim.drive().slowBy(300_000);
        rot(victim.replica(), "exactly 100", "exactly 999", Collections.newSetFromMap(new IdentityHashMap<>()));
        assertThat(stage.read(victim.node(), "shop.get", "'balance'").outcome()).isEqualTo("'exactly 999'");

        Stage.Reply copy = stage.startUpdate(4, "shop.copy", "{}", null);
        assertThat(cluster.timeline()
                        .runUntil(() -> victim.replica().status().role().equals("recovering"), 5_000_000))
                .isTrue();

        Status status = victim.replica().status();
        assertThat(status.ready()).isFalse();
        assertThat(status.warnings()).anyMatch(warning -> warning.contains("its digest differed"));
        assertThat(stage.read(victim.node(), "shop.get", "'balance'").outcome()).isIn("'exactly 100'", "unavailable");
        assertThat(stage.await(copy).outcome()).isEqualTo("'exactly 100'");

        victim.drive().repair();
        cluster.awaitReady();
        assertThat(victim.replica().counters().get(Counter.REBUILDS)).isEqualTo(1);
        assertThat(stage.count(Counter.REBUILDS)).isEqualTo(1);
        assertThat(victim.replica().status().warnings()).isEmpty();
        assertThat(stage.read(victim.node(), "shop.get", "'copy'").outcome()).isEqualTo("'exactly 100'");

        // It counts towards a majority again.
        cluster.machine((victim.node() + 1) % 3).kill();
        assertThat(stage.update(4, "shop.copy", "{}").outcome()).isEqualTo("'exactly 100'");
    }

    /** A peer may offer the very height that the replica had reached, so no gap shows that the state was replaced. */
    @ParameterizedTest(name = "leader: {0}")
    @ValueSource(booleans = {false, true})
    void theRowsThatItKeptGoWithItsState(boolean leads) throws IllegalAccessException {
        for (int seed = 1; seed <= 10; seed++) {
            Stage stage = new Stage(JAR, 1, Limits.DEFAULTS, 256 << 20, seed);
            stage.update(0, "shop.open", "{}").result();
            stage.runFor(500);
            Machine victim = stage.cluster.machine((stage.cluster.awaitLeader(0).node() + (leads ? 0 : 1)) % 3);
            rot(victim.replica(), "exactly 100", "exactly 999", Collections.newSetFromMap(new IdentityHashMap<>()));
            assertThat(stage.read(victim.node(), "shop.page", "{}").outcome()).isEqualTo("'exactly 999'");
            for (int again = 0; again < 60; again++) {
                stage.runFor(25);
                stage.read(victim.node(), "shop.page", "{}").result();
            }

            Stage.Reply copy = stage.startUpdate(victim.node(), "shop.copy", "{}", null);
            stage.cluster.await("a rebuild", () -> stage.count(Counter.STATE_TRANSFERS) > 0);
            stage.await(copy);
            stage.cluster.awaitReady();

            assertThat(stage.repeat(victim.node(), "shop.page", "{}", "'exactly 100'"))
                    .isPositive();
        }
    }

    @ParameterizedTest(name = "leader: {0}")
    @ValueSource(booleans = {false, true})
    void aRowThatNoUpdateReadsIsFoundOutToo(boolean leads) throws IllegalAccessException {
        Stage stage = new Stage(JAR, 1);
        stage.update(0, "shop.open", "{}").result();
        stage.runFor(1_500);
        Machine victim = stage.cluster.machine((stage.cluster.awaitLeader(0).node() + (leads ? 0 : 1)) % 3);
        rot(victim.replica(), "exactly 100", "exactly 999", Collections.newSetFromMap(new IdentityHashMap<>()));

        stage.runFor(15_000);

        assertThat(victim.replica().counters().get(Counter.REBUILDS)).isEqualTo(1);
        assertThat(stage.count(Counter.REBUILDS)).isEqualTo(1);
        assertThat(stage.read(victim.node(), "shop.get", "'balance'").outcome()).isEqualTo("'exactly 100'");
    }

    @Test
    void aDamagedLeadersRefusalIsNotAcknowledgedEither() throws IllegalAccessException {
        Stage stage = new Stage(JAR, 1);
        stage.update(0, "shop.open", "{}").result();
        rot(
                stage.cluster.awaitLeader(0).replica(),
                "exactly 100",
                "exactly 999",
                Collections.newSetFromMap(new IdentityHashMap<>()));

        assertThat(stage.update(0, "shop.check", "{}").code()).isEqualTo("ok");
        assertThat(stage.count(Counter.REBUILDS)).isEqualTo(1);
    }

    @Test
    void withNoThirdReplicaTheDisputedUpdateIsRefusedAndOthersGoOn() throws IllegalAccessException {
        Stage stage = new Stage(JAR, 1);
        stage.update(0, "shop.open", "{}").result();
        Machine leader = stage.cluster.awaitLeader(0);
        stage.cluster.machine((leader.node() + 1) % 3).kill();
        rot(leader.replica(), "exactly 100", "exactly 999", Collections.newSetFromMap(new IdentityHashMap<>()));

        Stage.Reply disputed = stage.startUpdate(leader.node(), "shop.check", "{}", null);

        assertThat(stage.await(disputed).message()).contains("no third could say which is right");
        assertThat(disputed.code()).isEqualTo("unavailable");
        assertThat(stage.update(leader.node(), "shop.open", "{}").code()).isEqualTo("ok");
        assertThat(stage.update(leader.node(), "shop.copy", "{}").outcome()).isEqualTo("'exactly 100'");
    }

    /** Overwrites a text in every page of state that can be reached from a replica, as bad memory might. */
    private static void rot(Object owner, String text, String rotten, Set<Object> seen) throws IllegalAccessException {
        if (owner == null || !seen.add(owner)) {
            return;
        }
        if (owner instanceof Object[] || owner instanceof List) {
            for (Object item : owner instanceof List<?> list ? list.toArray() : (Object[]) owner) {
                rot(item, text, rotten, seen);
            }
        }
        for (Class<?> type = owner.getClass();
                type.getName().startsWith("dev.stillframe.core.");
                type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                field.setAccessible(true);
                Object value = Modifier.isStatic(field.getModifiers()) ? null : field.get(owner);
                if (value instanceof byte[] page && type.getPackage() == Snapshot.class.getPackage()) {
                    byte[] changed =
                            new String(page, ISO_8859_1).replace(text, rotten).getBytes(ISO_8859_1);
                    System.arraycopy(changed, 0, page, 0, page.length);
                }
                rot(value, text, rotten, seen);
            }
        }
    }
}
