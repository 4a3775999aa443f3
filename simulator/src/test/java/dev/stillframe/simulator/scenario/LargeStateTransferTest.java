package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower that needs a peer's state, and has no room for it beside its own. */
class LargeStateTransferTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);
            public record Put(int key, String value) {}
            @Exposed public static void put(Update cx, Put put) { cx.put(ROWS, put.key(), put.value()); }
            @Exposed public static String first(Read cx) { return cx.get(ROWS, 0).orElseThrow().substring(0, 1); }
            """);
    private static final int HEAP_BYTES = 16 << 20;

    private final Stage stage = new Stage(JAR, 1, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1 << 20), HEAP_BYTES, 1);
    private final SimulatedCluster cluster = stage.cluster;
    private final Machine leader = cluster.awaitLeader(0);
    private final Machine victim = cluster.machine((leader.node() + 1) % 3);
    private final Machine other = cluster.machine((leader.node() + 2) % 3);

    @BeforeEach
    void fillTwoFifthsOfTheHeap() {
        writeAll("a");
        stage.runFor(5_000);
        assertThat(stateBytes()).isGreaterThan(HEAP_BYTES / 3);
    }

    @Test
    void oneThatRestartsLetsGoOfItsOwnFirst() {
        victim.kill();
        writeAll("b");
        victim.start();

        awaitLettingGo();
        assertRecovers();
    }

    @Test
    void oneThatWasCutOffAnswersNothingFromTheEmptyState() {
        cluster.network().add(LinkFault.cutOneWay(Set.of(leader.node(), other.node()), Set.of(victim.node())));
        writeAll("b");
        cluster.network().heal();

        awaitLettingGo();
        Stage.Reply read = stage.startRead(victim.node(), "shop.first", "{}");
        Stage.Reply update = stage.startUpdate(victim.node(), "shop.put", "{'key': 1, 'value': 'c'}", "once");
        assertThat(stage.await(read).outcome()).isIn("'b'", "unavailable");
        assertThat(stage.await(update).code()).isIn("ok", "unavailable");
        assertRecovers();
    }

    /** Cut off at some of these moments, it has reproduced a block that it will never find in its log. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 6})
    void nothingElseKeepsItsOwnStateOnTheHeap(int cutAfterMs) throws ReflectiveOperationException {
        var ownRows = new WeakReference<>(middleLeaf());
        stage.startUpdate(leader.node(), "shop.put", "{'key': 200, 'value': 'c'}", null);
        stage.runFor(cutAfterMs);
        cluster.network().add(LinkFault.cutOneWay(Set.of(leader.node(), other.node()), Set.of(victim.node())));
        writeAll("b");
        cluster.network().heal();
        System.gc();
        assertThat(ownRows.refersTo(null)).isFalse();

        awaitLettingGo();
        stage.runFor(1);
        System.gc();

        assertThat(ownRows.refersTo(null)).as("it has been collected").isTrue();
    }

    /** A part of the victim's own tree that is full of rows, and that nothing here overwrites before the cut. */
    private Object middleLeaf() throws ReflectiveOperationException {
        Ledger ledger = (Ledger) field(field(victim.replica(), "voter"), "ledger");
        Object node = field(ledger.certified().state(), "root");
        while (node.getClass().getSimpleName().equals("Inner")) {
            Object[] children = Stream.of((Object[]) field(node, "children"))
                    .filter(Objects::nonNull)
                    .toArray();
            node = children[children.length / 2];
        }
        return node;
    }

    private static Object field(Object holder, String name) throws ReflectiveOperationException {
        Field field = holder.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(holder);
    }

    @Test
    void itOutlivesItsSource() {
        victim.kill();
        writeAll("b");
        victim.start();
        awaitLettingGo();

        leader.kill();
        other.kill();
        stage.runFor(3_000);
        leader.start();
        other.start();

        assertRecovers();
    }

    private void writeAll(String letter) {
        for (int key = 0; key < 100; key++) {
            stage.update(leader.node(), "shop.put", "{'key': " + key + ", 'value': '" + letter.repeat(64_000) + "'}")
                    .result();
        }
    }

    private long stateBytes() {
        return victim.replica().status().gauges().get("state_bytes");
    }

    private void awaitLettingGo() {
        assertThat(cluster.timeline().runUntil(() -> victim.replica() != null && stateBytes() < 1_000, 5_000_000))
                .isTrue();
        assertThat(victim.replica().isReady()).isFalse();
    }

    private void assertRecovers() {
        cluster.awaitReady();
        assertThat(victim.replica().counters().get(Counter.STATE_TRANSFERS)).isEqualTo(1);
        assertThat(stage.read(victim.node(), "shop.first", "{}").outcome()).isEqualTo("'b'");
        stage.assertUnharmed();
    }
}
