package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.updates.submit.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a removed service has left goes only to its own application, and to code that looks for it in the right shard. */
class ReturningServiceTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Points.class}) class Shop {}
            enum Tier { PLAIN, GOLD, SILVER }
            record Card(@ShardKey Tier tier, int user) {}
            @Service(name = "front") class Front {
                @Exposed public static int total(Read cx) {
                    return cx.askAll(Points::sum, null).get().stream().mapToInt(sum -> sum).sum();
                }
            }
            @Service(name = "points", shards = 2) class Points {
                static final Table<Integer, Integer> USERS = Table.of("users", Integer.class, Integer.class).perShard();
                @Exposed public static void award(Update cx, Card card) { cx.put(USERS, card.user(), 5); }
                @Exposed public static void later(Update cx, Card card) { cx.sendAt(cx.now().plusSeconds(900), Points::expire, card); }
                public static void expire(Update cx, Card card) {}
                public static int sum(Read cx, Void none) { return cx.scan(USERS, null, null, 99).stream().mapToInt(Row::value).sum(); }
            }
            """;

    private static final String CARD = "{'tier':'GOLD','user':1}";
    private static final byte[] WITH = TestJars.compile(SOURCE);
    private static final byte[] WITHOUT = TestJars.compile("""
            @Application(name = "shop", services = Front.class) class Shop {}
            @Service(name = "front") class Front {}
            """);

    private final Stage stage = new Stage(WITHOUT, 2);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            @ShardKey Tier tier, int user | Tier tier, @ShardKey int user
            GOLD, SILVER                  | SILVER, GOLD
            """)
    void itKeepsItsShardKeysUntilItIsDropped(String before, String after) {
        byte[] changed = TestJars.compile(SOURCE.replace(before, after));
        leave("points.award");

        assertThat(refusalOf(changed)).contains("points.award: has another shard key");

        stage.cluster.deploy(TestJars.compile(SOURCE.replace("SILVER", "SILVER, BRONZE")), 1);
        stage.awaitOutcome(0, "front.total", "{}", "5");
        stage.cluster.deploy(WITHOUT, 1);
        assertThat(stage.await(stage.startDrop("points")).code()).isEqualTo("ok");
        stage.cluster.deploy(changed, 1);
    }

    @Test
    void itKeepsTheHandlersOfItsTimers() {
        leave("points.later");

        assertThat(refusalOf(TestJars.compile(SOURCE.replace("expire", "lapse"))))
                .contains("points.expire: was removed, but messages that need it are still waiting");
    }

    @Test
    void anotherApplicationGetsItsNameOnlyOnceItIsDropped() {
        byte[] blog = TestJars.compile(SOURCE.replace("\"shop\"", "\"blog\"").replace("\"front\"", "\"home\""));
        leave("points.award");

        assertThat(refusalOf(blog)).contains("points: is the name of a removed service of application shop");

        assertThat(stage.await(stage.startDrop("points")).code()).isEqualTo("ok");
        stage.cluster.deploy(blog, 1);
        stage.awaitOutcome(0, "home.total", "{}", "0");
    }

    @Test
    void codeThatCountsOnShardNumbersReturnsOnlyWithItsShards() {
        String owned = SOURCE.replace("@ShardKey Tier tier, int user", "Tier tier, @ShardKey int user")
                .replace("perShard()", "shardedByKey()");
        byte[] numbering = TestJars.compile(owned.replace(
                "cx.askAll(Points::sum, null).get().stream().mapToInt(sum -> sum).sum()",
                "cx.askShard(0, Points::sum, null).get() + cx.askShard(1, Points::sum, null).get()"));
        stage.cluster.deploy(numbering, 1);
        for (int user = 0; user < 20; user++) {
            stage.update(0, "points.award", "{'user':" + user + "}").result();
        }
        stage.cluster.deploy(TestJars.compile(owned), 1);
        reshard(4);

        assertThat(refusalOf(numbering)).contains("points: has been resharded from 2 to 4 shards", "askShard at");

        reshard(2);
        stage.cluster.deploy(numbering, 1);
        stage.awaitOutcome(0, "front.total", "{}", "100");
    }

    private void reshard(int shards) {
        stage.administer(0, 1, new Command.ReshardService("points", shards)).body();
        stage.runFor(5_000);
    }

    private void leave(String update) {
        stage.cluster.deploy(WITH, 1);
        stage.update(0, update, CARD).result();
        stage.cluster.deploy(WITHOUT, 1);
    }

    private String refusalOf(byte[] jar) {
        return stage.cluster.tryDeploy(0, jar, 1) instanceof Failure failure ? failure.message() : "accepted";
    }
}
