package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.scale.Arrivals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A shard moves while it serves. The seeds move shards too, but only small ones, and with no timers or ids. */
class ShardMoveTest {
    private static final String SOURCE = """
            @Application(name = "bank", services = {Accounts.class, Audit.class, Front.class}) class Bank {}
            record Fill(int from, int to) {}
            @Service(name = "accounts") class Accounts {
                static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);
                static final Table<String, Long> COUNTS = Table.of("counts", String.class, Long.class);
                @Exposed public static void fill(Update cx, Fill fill) {
                    for (int key = fill.from(); key < fill.to(); key++) { cx.put(ROWS, key, "%s".repeat(100)); }
                }
                // Changes rows at both ends of the table, so that a copy has passed some and not others.
                @Exposed public static long tick(Update cx) {
                    long count = cx.get(COUNTS, "ticks").orElse(0L) + 1;
                    cx.put(COUNTS, "ticks", count);
                    cx.delete(ROWS, (int) count - 1);
                    cx.put(ROWS, Integer.MAX_VALUE - (int) count, "");
                    cx.send(Audit::note, count, Accounts::noted, count);
                    return count;
                }
                public static void noted(Update cx, long count, Outcome<Long> outcome) {
                    if (cx.get(COUNTS, "noted").orElse(0L) + 1 == count) { cx.put(COUNTS, "noted", count); }
                    else { cx.put(COUNTS, "wrong", count); }
                }
                @Exposed public static long id(Update cx) { return cx.newId(); }
                @Exposed public static void later(Update cx, long ms) { cx.sendAt(cx.now().plusMillis(ms), Accounts::ring, 0); }
                public static void ring(Update cx, int unused) { cx.put(COUNTS, "rung", cx.get(COUNTS, "rung").orElse(0L) + 1); }
                public static void broken(Update cx, int unused) { throw new IllegalStateException(); }
                @Exposed public static long count(Read cx, String name) { return cx.get(COUNTS, name).orElse(0L); }
                @Exposed public static int size(Read cx) { return cx.scan(ROWS, null, null, 1_000_000).size(); }
            }
            @Service(name = "audit") class Audit {
                public static long note(Update cx, long count) { return count; }
                @Exposed public static long id(Update cx) { return cx.newId(); }
                @Exposed public static void fail(Update cx) { cx.send(Accounts::broken, 0); }
            }
            @Service(name = "front") class Front {
                static final Table<Long, String> BALLAST = Table.of("ballast", Long.class, String.class);
                @Exposed public static void weigh(Update cx) { cx.put(BALLAST, cx.newId(), "x".repeat(400_000)); }
                @Exposed public static long ticks(Read cx) { return cx.call(Accounts::count, "ticks"); }
                @Exposed public static long id(Update cx) { return cx.newId(); }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE.formatted("x"));

    /** Makes parcels of 16 KiB. */
    private static final Limits LIMITS = Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 128 << 10);

    private static final int ROWS = 5_000;

    private Stage stage = filled(LIMITS, 256 << 20, 1);
    private final List<Stage.Reply> ticks = new ArrayList<>();

    /** The caller's group hears late of the move, so for a while it sends calls by way of the shard's old group. */
    @Test
    void anAnswerNamesNoGroupThatOnlySentItsCallOn() {
        stage.cluster
                .network()
                .add(LinkFault.lag(
                        stage.cluster.nodes(node -> node < 6), stage.cluster.nodes(node -> node >= 6), 50_000));
        List<Stage.Reply> reads = new ArrayList<>();
        new Arrivals(
                        stage.cluster.timeline(),
                        new SplittableRandom(1),
                        () -> 500,
                        () -> reads.add(stage.startRead(reads.size() % 9, "front.ticks", "{}")))
                .start();
        move(1);
        stage.runFor(1_000);

        assertThat(List.copyOf(reads).stream()
                        .map(read -> stage.await(read).body().get("heights").properties().stream()
                                .map(Map.Entry::getKey)
                                .toList())
                        .distinct())
                .containsExactlyInAnyOrder(List.of("g0", "g2"), List.of("g1", "g2"));
    }

    @Test
    void updatesPauseBrieflyAndNoneFails() {
        List<Stage.Reply> reads = new ArrayList<>();
        long before = stateBytes(0);
        for (int to : List.of(2, 1, 0, 2)) {
            assertThat(ask(to)).isEqualTo("copying");
            for (int round = 0; round % 20 != 0 || !ask(to).equals("done"); round++) {
                assertThat(round).isLessThan(5_000);
                tick(round % 9);
                reads.add(stage.startRead(round % 9, "front.ticks", "{}"));
                stage.runFor(5);
            }
        }

        assertWhole();
        assertThat(ticks).allSatisfy(reply -> assertThat(reply.tookMicros()).isLessThan(250_000));
        assertThat(reads).extracting(Stage.Reply::code).containsOnly("ok");
        assertThat(stage.cluster.machines())
                .allMatch(machine -> machine.replica().status().services().get("accounts") == 2);
        assertThat(stateBytes(0)).as("purged").isLessThan(before / 2);
        stage.cluster.group(0).forEach(Machine::kill);
        stage.runFor(2_000);
        assertThat(stage.read(3, "accounts.count", "'ticks'").result().asInt()).isEqualTo(ticks.size());
    }

    @Test
    void keysIdsTimersAndFailedMessagesGoWithIt() {
        JsonNode keyed =
                stage.await(stage.startUpdate(3, "accounts.id", "{}", "key")).body();
        List<Long> ids = new ArrayList<>(List.of(keyed.get("result").asLong()));
        IntStream.range(0, 5).forEach(_ -> ids.add(id("accounts")));
        stage.update(0, "audit.fail", "{}").result();
        stage.update(0, "accounts.later", 20_000).result();
        stage.update(0, "accounts.later", 300).result();
        move(2);

        JsonNode replayed =
                stage.await(stage.startUpdate(3, "accounts.id", "{}", "key")).body();
        assertThat(replayed).isEqualTo(keyed);
        ids.add(id("accounts"));
        assertThat(ids).isSorted();
        Stream.of("front", "audit", "front").forEach(service -> ids.add(id(service)));
        assertThat(ids).doesNotHaveDuplicates();
        stage.runFor(20_000);
        assertThat(stage.read(0, "accounts.count", "'rung'").outcome()).isEqualTo("2");
        assertThat(IntStream.range(0, 3)
                        .map(group -> gauge(group, "failed_messages").intValue()))
                .containsExactly(0, 0, 1);
    }

    @Test
    void aKillAtAnyStepFinishesItOrUndoesIt() {
        SplittableRandom random = new SplittableRandom(7);
        stage = filled(LIMITS.with(Limit.SNAPSHOT_WINDOW_MS, 1_000), 256 << 20, 2);
        List<String> steps = List.of("copied to", "rows so far", "taken it over", "let go", "being deleted");
        for (int round = 0; round < 2 * steps.size(); round++) {
            int from = round % 2 * 2;
            String step = steps.get(round / 2);
            stage.cluster.await("the move to begin", () -> ask(2 - from).equals("copying"));
            for (int waited = 0; stage.warnings().stream().noneMatch(warning -> warning.contains(step)); waited++) {
                assertThat(waited).as(step).isLessThan(10_000);
                if (waited % 10 == 0) {
                    tick(3);
                }
                stage.runFor(2);
            }
            int struck = 2 * random.nextInt(2);
            (random.nextBoolean() ? stage.cluster.group(struck) : List.of(stage.cluster.awaitLeader(struck)))
                    .forEach(Machine::cutPower);
            stage.runFor(random.nextInt(2_000));
            stage.cluster.machines().forEach(Machine::start);
            stage.cluster.awaitReady();
            move(2 - from);
            stage.runFor(3_000);
        }

        // Some of these were refused or left in doubt, so each is sent again with its key.
        for (int i = 0; i < ticks.size(); i++) {
            ticks.set(i, stage.await(stage.startUpdate(3, "accounts.tick", "{}", "tick " + i)));
        }
        assertWhole();
    }

    @Test
    void theSourceGoesOnAndGivesUpIfTheTargetIsDown() {
        assertThat(ask(2)).isEqualTo("copying");
        stage.runFor(200);
        stage.cluster.group(2).forEach(Machine::kill);
        for (int i = 0; i < 21; i++) {
            tick(0);
            stage.runFor(500);
        }

        assertThat(request(0, 2).message()).isEqualTo("accounts stays in g0, since g2 does not answer");
        stage.cluster.group(2).forEach(Machine::start);
        stage.cluster.awaitReady();
        assertWhole();
        assertThat(stateBytes(2)).as("purged").isLessThan(100_000);
    }

    @Test
    void anOperatorCanUndoItAndCannotDeployMeanwhile() {
        byte[] next = TestJars.compile(SOURCE.formatted("y"));
        assertThat(ask(2)).isEqualTo("copying");

        assertThat(request(0, 1).message()).contains("is being copied to g2");
        assertThatThrownBy(() -> stage.cluster.deploy(next, 1)).hasMessageContaining("accounts is being copied");
        assertThat(ask(0)).isEqualTo("done");
        assertWhole();
        stage.cluster.deploy(next, 1);
        move(1);
        stage.cluster.deploy(JAR, 1);
        assertWhole();
    }

    @Test
    void aGroupThatWasDownFindsTheShardWithoutItsOldGroup() {
        stage.cluster.group(1).forEach(Machine::kill);
        move(2);
        stage.cluster.group(0).forEach(Machine::kill);
        stage.cluster.group(1).forEach(Machine::start);
        stage.forgoWitnessesAfter(1_000);
        stage.runFor(4_000);

        assertThat(stage.update(3, "accounts.tick", "{}").outcome()).isEqualTo("1");
        stage.awaitOutcome(3, "accounts.count", "'noted'", "1");
    }

    @Test
    void aGroupWithNoRoomDeclines() {
        stage = filled(LIMITS.with(Limit.DATA_MIB, 2), 32 << 20, 1);
        IntStream.range(0, 4).forEach(_ -> stage.update(0, "front.weigh", "{}").result());
        stage.cluster.await("the refusal", () -> !request(0, 2).code().equals("ok"));

        assertThat(request(0, 2).message()).contains("g2 has no room for it");
        assertWhole();
    }

    private static Stage filled(Limits limits, long heapBytes, long seed) {
        Stage filled = new Stage(JAR, 3, limits, heapBytes, seed);
        for (int from = 0; from < ROWS; from += 100) {
            filled.update(0, "accounts.fill", "{'from':%d,'to':%d}".formatted(from, from + 100))
                    .result();
        }
        return filled;
    }

    private void tick(int node) {
        ticks.add(stage.startUpdate(node, "accounts.tick", "{}", "tick " + ticks.size()));
    }

    private void assertWhole() {
        assertThat(ticks.stream()
                        .map(reply -> stage.await(reply).result().asInt())
                        .sorted())
                .isEqualTo(IntStream.rangeClosed(1, ticks.size()).boxed().toList());
        stage.awaitOutcome(4, "accounts.count", "'noted'", "" + ticks.size());
        assertThat(stage.read(4, "accounts.count", "'wrong'").outcome()).isEqualTo("0");
        assertThat(stage.read(4, "accounts.size", "{}").result().asInt()).isEqualTo(ROWS);
        stage.cluster.await("no warning to be left", () -> stage.warnings().isEmpty());
        stage.assertUnharmed();
    }

    private void move(int to) {
        stage.cluster.await("the move to end", () -> ask(to).equals("done"));
    }

    /** The stage of the move, from whichever group has the shard. */
    private String ask(int to) {
        JsonNode reply = request(to, to).body();
        while (reply.get("stage").asText().equals("elsewhere")) {
            reply = request(reply.get("group").asInt(), to).body();
        }
        return reply.get("stage").asText();
    }

    private Stage.Reply request(int group, int to) {
        return stage.administer(3 * group, group, new Command.MoveShard("accounts", to));
    }

    private long id(String service) {
        return stage.update(3, service + ".id", "{}").result().asLong();
    }

    private long stateBytes(int group) {
        return gauge(group, "state_bytes");
    }

    private Long gauge(int group, String name) {
        return stage.cluster.awaitLeader(group).replica().status().gauges().get(name);
    }
}
