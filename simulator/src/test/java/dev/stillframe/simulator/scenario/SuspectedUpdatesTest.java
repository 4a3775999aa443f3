package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.group.work.Suspicion;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.api.Test;

/** A leader tells its group of a long run, and dies. Updates take no time here, so the test says it in its name. */
class SuspectedUpdatesTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);
            @Exposed public static int load(Update cx) { cx.put(ROWS, 0, 1); return 1; }
            @Exposed public static int other(Update cx) { return 2; }
            @Exposed public static void order(Update cx) { cx.send(Shop::loadLater, null); }
            public static void loadLater(Update cx, Void none) { load(cx); }
            @Exposed public static int loaded(Read cx) { return cx.get(ROWS, 0).orElse(0); }
            """);

    private Stage stage = new Stage(JAR, new Topology(1, 5), Limits.DEFAULTS, 256 << 20, 1);

    @Test
    void anUpdateWhoseLeaderDiedUnderItRunsAgainAfterAPause() {
        int door = leaderDiesRunningLoad();

        Stage.Reply load = stage.startUpdate(door, "shop.load", "{}", null);
        assertThat(stage.update(door, "shop.other", "{}").outcome()).isEqualTo("2");
        assertThat(load.hasCome() ? load.code() : "overloaded").isEqualTo("overloaded");

        stage.runFor(2_000);
        assertThat(stage.update(door, "shop.load", "{}").outcome()).isEqualTo("1");
    }

    @Test
    void soDoesAMessage() {
        Machine leader = stage.cluster.awaitLeader(0);
        byte[] nothing = leader.replica()
                .tryToParse(Request.update("shop", "order", "{}".getBytes(UTF_8), null))
                .argument();
        int door = leaderDiesRunning(new Subject("shop", "load_later", nothing));

        stage.update(door, "shop.order", "{}").result();
        stage.runFor(200);
        assertThat(stage.read(door, "shop.loaded", "{}").outcome()).isEqualTo("0");

        stage.runFor(2_500);
        assertThat(stage.read(door, "shop.loaded", "{}").outcome()).isEqualTo("1");
    }

    @Test
    void oneUnderWhichTwoHaveDiedIsNotHandedToAThird() {
        leaderDiesRunningLoad();
        stage.runFor(2_500);
        int door = leaderDiesRunningLoad();
        stage.runFor(2_500);

        Stage.Reply load = stage.update(door, "shop.load", "{}");

        assertThat(load.code()).isEqualTo("over_budget");
        assertThat(load.message()).contains("two nodes");
    }

    @Test
    void oneUnderWhichASharedNodeHasDiedIsNotHandedToASecondForAMinute() {
        stage = new Stage(JAR, new Topology(1, 3).onSharedNodes(3), Limits.DEFAULTS, 256 << 20, 1);
        int door = leaderDiesRunningLoad();
        stage.runFor(2_500);

        Stage.Reply load = stage.await(stage.startUpdate(door, "shop.load", "{}", "key"));

        assertThat(load.code()).isEqualTo("unavailable");
        assertThat(load.message()).contains("shared node");
        assertThat(stage.update(door, "shop.other", "{}").outcome()).isEqualTo("2");
        stage.runFor(60_000);
        assertThat(stage.await(stage.startUpdate(door, "shop.load", "{}", "key"))
                        .outcome())
                .isEqualTo("1");
    }

    @Test
    void aMessageUnderWhichTwoHaveDiedWaitsForAMinuteWhoeverLeadsAndThenRuns() {
        Subject message = new Subject(
                "shop",
                "load_later",
                stage.cluster
                        .awaitLeader(0)
                        .replica()
                        .tryToParse(Request.update("shop", "order", "{}".getBytes(UTF_8), null))
                        .argument());
        Machine first = stage.cluster.awaitLeader(0);
        leaderDiesRunning(message);
        stage.runFor(2_500);
        int door = leaderDiesRunning(message);
        stage.runFor(2_500);

        stage.update(door, "shop.order", "{}").result();
        first.start();
        stage.runFor(50_000);
        assertThat(stage.cluster.awaitLeader(0)).as("it has forgotten both").isSameAs(first);
        assertThat(stage.read(door, "shop.loaded", "{}").outcome()).isEqualTo("0");
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("two nodes"));

        stage.runFor(15_000);
        assertThat(stage.read(door, "shop.loaded", "{}").outcome()).isEqualTo("1");
    }

    /** Returns a node that is still up. */
    private int leaderDiesRunningLoad() {
        Machine leader = stage.cluster.awaitLeader(0);
        return leaderDiesRunning(new Subject(
                "shop",
                "load",
                leader.replica()
                        .tryToParse(Request.update("shop", "load", "{}".getBytes(UTF_8), null))
                        .argument()));
    }

    private int leaderDiesRunning(Subject call) {
        Machine leader = stage.cluster.awaitLeader(0);
        long fingerprint = call.fingerprint(leader.replica().catalog());
        var suspicion = new Suspicion(fingerprint, Suspicion.Stage.RUNNING);
        var body = new Encoder();
        suspicion.write(body);
        byte[] batch = new Encoder()
                .i64(0)
                .u8(suspicion.tag().ordinal())
                .bytes(body.toBytes())
                .toBytes();
        var others = stage.cluster.nodes(node -> node != leader.node()
                && stage.cluster.topology().isVoter(node)
                && stage.cluster.machine(node).isUp());
        for (int word = 0; word < 3; word++) {
            others.forEach(
                    node -> stage.cluster.machine(node).replica().receive(leader.node(), batch, 0, batch.length));
            stage.runFor(50);
        }
        leader.kill();
        return others.stream().sorted().findFirst().orElseThrow();
    }
}
