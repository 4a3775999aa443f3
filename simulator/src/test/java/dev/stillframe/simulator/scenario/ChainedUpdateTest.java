package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates that call reads of other groups. */
class ChainedUpdateTest {
    /** {@code till} is in g0, {@code rates} in g1 and {@code far} in g2. */
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Till.class, Rates.class, Far.class}) class Shop {}

            @Service(name = "till") class Till {
                static final Table<String, Integer> SUMS = Table.of("sums", String.class, Integer.class);

                static int add(Update cx, String key, int amount) {
                    int sum = cx.get(SUMS, key).orElse(0) + amount;
                    cx.put(SUMS, key, sum);
                    return sum;
                }

                @Exposed public static int sum(Read cx, String key) { return cx.get(SUMS, key).orElse(0); }

                @Exposed public static int plain(Update cx, String key) { return add(cx, key, 1); }

                @Exposed public static int rated(Update cx, String key) {
                    cx.get(SUMS, key);
                    return add(cx, key, cx.call(Rates::rate, 0));
                }

                @Exposed public static int twice(Update cx, String key) {
                    cx.get(SUMS, key);
                    return add(cx, key, cx.call(Far::rate, cx.call(Rates::rate, 0)));
                }

                @Exposed public static int crawl(Update cx, String key) {
                    cx.get(SUMS, key);
                    int steps = 0;
                    while (steps < 200) { steps = 1 + cx.call(Far::rate, steps); }
                    return add(cx, key, steps);
                }

                @Exposed public static int late(Update cx, String key) { return add(cx, key, 1 + cx.call(Far::rate, 0)); }

                @Exposed public static int deep(Update cx, String key) {
                    cx.get(SUMS, key);
                    return add(cx, key, cx.call(Rates::walk, 20));
                }

                @Exposed public static int loop(Update cx, String key) { return cx.call(Rates::back, key); }

                @Exposed @ReadsOwnService public static List<Integer> mirror(Update cx, String key) {
                    return List.of(add(cx, key, 1), cx.call(Rates::back, key));
                }
            }

            @Service(name = "rates") class Rates {
                static final Table<Integer, Integer> RATES = Table.of("rates", Integer.class, Integer.class);

                @Exposed public static void set(Update cx, int rate) { cx.put(RATES, 0, rate); }

                public static int rate(Read cx, int key) { return cx.get(RATES, key).orElse(1); }

                /** It moves, and only then calls far. */
                public static int walk(Read cx, int rows) {
                    for (int row = 1; row <= rows; row++) { cx.get(RATES, row); }
                    return 1 + cx.call(Far::rate, 0);
                }

                public static int back(Read cx, String key) { return cx.call(Till::sum, key); }
            }

            @Service(name = "far") class Far {
                static final Table<Integer, Integer> RATES = Table.of("rates", Integer.class, Integer.class);

                public static int rate(Read cx, int key) { return cx.scan(RATES, null, null, 1).size() + key; }
            }
            """);

    private static final int CLIENT = 7;

    private final Stage stage = new Stage(JAR, 3);
    private final SimulatedCluster cluster = stage.cluster;

    @Test
    void comingBackIntoTheServiceIsACycleUnlessTheUpdateAcceptsItAsItWas() {
        stage.update(0, "till.plain", "'a'").result();

        assertThat(stage.update(0, "till.loop", "'a'").message())
                .isEqualTo("the calls form a cycle: till.loop > rates.back > till.sum"
                        + " (an update that reads its own shard must be marked @ReadsOwnService)");
        assertThat(stage.update(0, "till.mirror", "'a'").outcome()).isEqualTo("[2,1]");
    }

    @Test
    void itReadsAtThePlainUpdatesStampAndGetsIntoTheNextBlock() {
        Stage slowBlocks = new Stage(JAR, 3, Limits.DEFAULTS.with(Limit.BLOCK_INTERVAL_MS, 50));
        slowBlocks.update(3, "rates.set", 7).result();
        slowBlocks.await(slowBlocks.startUpdate(0, "till.rated", "'a'", null));

        Stage.Reply chained = slowBlocks.startUpdate(0, "till.rated", "'a'", null);
        Stage.Reply plain = slowBlocks.startUpdate(0, "till.plain", "'b'", null);

        assertThat(slowBlocks.await(chained).outcome()).isEqualTo("14");
        assertThat(chained.body().required("read_frame"))
                .isEqualTo(slowBlocks.await(plain).body().get("frame"));
        assertThat(chained.body().at("/heights/g0").asLong())
                .isEqualTo(plain.body().at("/heights/g0").asLong() + 1);
    }

    @Test
    void aGroupReplaysItsLogWithEveryOtherGroupDown() {
        for (int rate = 1; rate <= 10; rate++) {
            stage.update(3, "rates.set", rate).result();
            stage.update(0, "till.twice", "'a'").result();
        }
        List<JsonNode> before = Stage.log(cluster.awaitLeader(0));

        cluster.machines().forEach(Machine::cutPower);
        cluster.group(0).forEach(Machine::start);
        stage.forgoWitnessesAfter(1_000);
        cluster.awaitReady();

        for (Machine machine : cluster.group(0)) {
            assertThat(stage.read(machine.node(), "till.sum", "'a'").outcome()).isEqualTo("55");
            assertThat(Stage.log(machine)).startsWith(before.toArray(JsonNode[]::new));
        }
        assertThat(stage.update(0, "till.plain", "'a'").outcome()).isEqualTo("56");
        assertThat(stage.update(0, "till.rated", "'a'").outcome()).isEqualTo("unavailable");
    }

    /** Each round strikes the leader one of its turns later, until the update is over before the blow. */
    @ParameterizedTest
    @ValueSource(strings = {"power", "drain", "partition", "pause"})
    void aChangeOfLeaderAtAnyStepRunsItExactlyOnce(String blow) {
        int[] turnsLeft = {-1};
        Machine[] victim = new Machine[1];
        cluster.observe(new Observer() {
            @Override
            public void turned(Machine machine) {
                turnsLeft[0] -= machine == victim[0] ? 1 : 0;
            }
        });
        int round = 0;
        for (boolean over = false; !over; ) {
            victim[0] = cluster.awaitLeader(0);
            turnsLeft[0] = round++;
            Stage.Reply reply = stage.startUpdate(CLIENT, "till.twice", "'a'", null);
            cluster.timeline().runUntil(() -> turnsLeft[0] <= 0 || reply.hasCome(), 5_000_000);
            over = reply.hasCome();
            strike(victim[0], blow);

            assertThat(stage.await(reply).outcome()).as("round %d", round).isEqualTo("" + round);
            cluster.network().heal();
            victim[0].resume();
            stage.runFor(300);
            victim[0].start();
            cluster.awaitReady();
            assertThat(stage.read(CLIENT, "till.sum", "'a'", Consistency.FRESH, false)
                            .outcome())
                    .isEqualTo("" + round);
        }
        assertThat(round).isGreaterThan(10);
    }

    @Test
    void aHotKeyTakesAThousandASecondAndStarvesNone() {
        List<Stage.Reply> replies = new ArrayList<>();
        for (int i = 0; i < 3_000; i++) {
            String method = i % 10 == 0 ? "till.plain" : i % 10 == 1 ? "till.twice" : "till.rated";
            replies.add(stage.startUpdate(i % 9, method, "'hot'", null));
            stage.runFor(1);
        }
        replies.forEach(stage::await);

        assertThat(replies.stream().map(reply -> reply.result().asInt()).sorted())
                .isEqualTo(IntStream.rangeClosed(1, 3_000).boxed().toList());
        assertThat(replies.stream().mapToLong(Stage.Reply::tookMicros).max().orElseThrow())
                .as("simulated microseconds")
                .isLessThan(250_000);
    }

    @Test
    void aSlowChainIsNotStarvedByQuickOnesOnItsKey() {
        slowDownFar(60_000);
        Stage.Reply slow = stage.startUpdate(0, "till.twice", "'hot'", null);
        List<Stage.Reply> quick = new ArrayList<>();
        while (!slow.hasCome()) {
            quick.add(stage.startUpdate(
                    quick.size() % 3, quick.size() % 2 == 0 ? "till.rated" : "till.plain", "'hot'", null));
            stage.runFor(1);
        }

        assertThat(slow.code()).isEqualTo("ok");
        assertThat(quick).allMatch(reply -> stage.await(reply).code().equals("ok"));
    }

    @ParameterizedTest
    @CsvSource({"till.twice, 300", "till.late, 300", "till.deep, 300", "till.crawl, 5"})
    void norIsOneWhoseEveryTryIsLong(String call, int lagMillis) {
        slowDownFar(lagMillis * 1000L);
        Stage.Reply slow = stage.startUpdate(0, call, "'hot'", null);
        List<Stage.Reply> quick = new ArrayList<>();
        while (!slow.hasCome()) {
            quick.add(stage.startUpdate(quick.size() % 3, "till.plain", "'hot'", null));
            stage.runFor(5);
        }

        assertThat(slow.code()).isEqualTo("ok");
        assertThat(quick).allMatch(reply -> stage.await(reply).code().equals("ok"));
    }

    @Test
    void slowChainsAndPlainUpdatesThatAlternateOnAKeyAllGetThrough() {
        slowDownFar(300_000);
        List<Stage.Reply> replies = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            replies.add(stage.startUpdate(0, i % 2 == 0 ? "till.late" : "till.plain", "'hot'", null));
            stage.runFor(10);
        }

        assertThat(replies).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    @Test
    void aClaimNeverMakesALocalUpdateMissItsDeadline() {
        slowDownFar(5_000);
        stage.startUpdate(0, "till.crawl", "'hot'", null);
        List<Stage.Reply> hurried = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            hurried.add(stage.startUpdateWithin(500, 0, "till.plain", "'hot'"));
            stage.runFor(10);
        }

        assertThat(hurried).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    /** A group that is deaf still sends its seals, and a call that has moved hides which group it waits for. */
    @ParameterizedTest
    @CsvSource({"till.twice, dead", "till.twice, deaf", "till.deep, dead"})
    void aClaimYieldsWhileAGroupThatItsChainNeedsIsSilent(String call, String far) {
        if (far.equals("dead")) {
            cluster.group(2).forEach(Machine::cutPower);
        } else {
            cluster.network()
                    .add(LinkFault.lag(cluster.nodes(node -> node < 6), cluster.nodes(node -> node >= 6), 60_000_000));
        }
        stage.runFor(1_000);
        List<Stage.Reply> chained = new ArrayList<>();
        List<Stage.Reply> plain = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            chained.add(stage.startUpdate(0, call, "'hot'", null));
            plain.add(stage.startUpdate(0, "till.plain", "'hot'", null));
            stage.runFor(10);
        }

        assertThat(plain).map(reply -> stage.await(reply).code()).containsOnly("ok");
        assertThat(plain).map(Stage.Reply::tookMicros).allMatch(micros -> micros < 900_000);
        assertThat(plain.subList(100, 200)).map(Stage.Reply::tookMicros).allMatch(micros -> micros < 300_000);
        assertThat(chained).map(reply -> stage.await(reply).code()).doesNotContain("ok");
    }

    @Test
    void aSlowChainDelaysNoUpdateOfAnotherKey() {
        Machine leader = cluster.awaitLeader(0);
        Stage.Reply slow = stage.startUpdate(leader.node(), "till.crawl", "'a'", null);
        stage.runFor(20);

        for (int i = 0; i < 10; i++) {
            Stage.Reply quick = stage.await(
                    stage.startUpdate(leader.node(), i % 2 == 0 ? "till.rated" : "till.plain", "'b'", null));
            assertThat(quick.outcome()).isEqualTo("" + (i + 1));
            assertThat(quick.tookMicros()).as("simulated microseconds").isLessThan(50_000);
        }
        assertThat(slow.hasCome()).isFalse();
        assertThat(stage.await(slow).outcome()).isEqualTo("200");
    }

    private void slowDownFar(long micros) {
        cluster.network().add(LinkFault.lag(cluster.nodes(node -> node < 3), cluster.nodes(node -> node >= 6), micros));
    }

    private void strike(Machine leader, String blow) {
        switch (blow) {
            case "power" -> leader.cutPower();
            case "drain" -> leader.drain();
            case "partition" -> cluster.isolate(node -> node == leader.node());
            default -> leader.pause();
        }
    }
}
