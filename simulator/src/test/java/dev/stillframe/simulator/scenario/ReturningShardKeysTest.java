package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.app.TestJars;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No version looks for rows in other shards than a method of that name has put them in, whichever versions lie between. */
class ReturningShardKeysTest {
    private static final String PER_SHARD = ".perShard()";
    private static final String BY_OFFICE = "(@ShardKey String office, String name) {}";
    private static final String BY_NAME = "(String office, @ShardKey String name) {}";

    @Test
    void aMethodCannotReturnWithAnotherHoweverItsTablesAreDeclared() {
        for (String declaration : List.of(PER_SHARD, ".shardedByKey()")) {
            var stage = new Stage(jar("open", BY_OFFICE, declaration), 2);
            stage.cluster.deploy(jar("idle", BY_OFFICE, declaration), 1);

            assertRefused(stage, jar("open", BY_NAME, declaration));
            stage.cluster.deploy(jar("reopen", BY_NAME, declaration), 1);
            stage.cluster.deploy(jar("open", BY_OFFICE + " record Spare() {}", declaration), 1);
        }
    }

    @Test
    void aConstantOfAShardKeyReturnsOnlyInItsPlace() {
        var stage = new Stage(withRegions("EU"), 2);
        stage.cluster.deploy(withRegions("EU, ASIA"), 1);
        stage.cluster.deploy(withRegions("EU"), 1);
        assertRefused(stage, withRegions("EU, US, ASIA"));

        stage.cluster.deploy(withRegions("EU, US"), 1);
        assertRefused(stage, withRegions("EU, US, ASIA"));

        stage.cluster.deploy(withRegions("EU"), 1);
        stage.cluster.deploy(withRegions("EU, ASIA, OTHER"), 1);
    }

    private static byte[] withRegions(String constants) {
        return jar("open", "(@ShardKey Region region, String name) {} enum Region { " + constants + " }", PER_SHARD);
    }

    /** A constructor may alter a key that a service has sent, which no client has given. */
    @Test
    void aRollbackIsRefusedIfItWouldRunATimerInAnotherShard() {
        String source = """
                record Hold(@ShardKey String user) { Hold { %s } }
                @Application(name = "bank", services = Bank.class) @Service(name = "bank", shards = 8) class Bank {
                    @Exposed public static void hold(Update cx, @ShardKey String user) {
                        cx.sendAt(cx.now().plusSeconds(600), Bank::open, new Hold(user));
                    }
                    public static void open(Update cx, Hold hold) {}
                }
                """;
        byte[] raising = TestJars.compile(source.formatted("user = user.toUpperCase(Locale.ROOT);"));
        var stage = new Stage(raising, 2);
        stage.cluster.deploy(TestJars.compile(source.formatted("")), 1);
        for (int user = 0; user < 8; user++) {
            stage.update(0, "bank.hold", "'u" + user + "'").result();
        }

        assertRefused(stage, raising);
    }

    @Test
    void aDroppedServiceBindsNoName() {
        byte[] without = TestJars.compile("""
                @Application(name = "bank", services = Shop.class) @Service(name = "shop") class Shop {}
                """);
        var stage = new Stage(without, 2);
        stage.cluster.deploy(besideShop("open", "Integer"), 1);
        stage.cluster.deploy(without, 1);
        assertThat(stage.await(stage.startDrop("bank")).code()).isEqualTo("ok");

        stage.cluster.deploy(besideShop("idle", "String"), 1);
        stage.cluster.deploy(besideShop("open", "String"), 1);
    }

    private static byte[] besideShop(String method, String key) {
        return TestJars.compile("""
                @Application(name = "bank", services = {Shop.class, Bank.class}) @Service(name = "shop") class Shop {}
                @Service(name = "bank", shards = 4) class Bank {
                    static final Table<String, Integer> ALL = Table.of("all", String.class, Integer.class).perShard();
                    @Exposed public static void %s(Update cx, @ShardKey %s who) { cx.put(ALL, "" + who, 0); }
                }
                """.formatted(method, key));
    }

    private static void assertRefused(Stage stage, byte[] jar) {
        assertThatThrownBy(() -> stage.cluster.deploy(jar, 1)).hasMessageContainingAll("bank.open", "shard key");
    }

    private static byte[] jar(String method, String account, String declaration) {
        return TestJars.compile("""
                record Account%s
                @Application(name = "bank", services = Bank.class) @Service(name = "bank", shards = 4) class Bank {
                    static final Table<String, Integer> ALL = Table.of("all", String.class, Integer.class)%s;
                    @Exposed public static void %s(Update cx, Account account) { cx.put(ALL, account.name(), 0); }
                }
                """.formatted(account, declaration, method));
    }
}
