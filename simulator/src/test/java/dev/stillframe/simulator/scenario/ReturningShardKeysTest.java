package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.app.TestJars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No version looks for rows in other shards than a method of that name has put them in, whichever versions lie between. */
class ReturningShardKeysTest {
    private static final String KEPT = "(@ShardKey String office, String name) {}";
    private static final String LOWERED =
            "(@ShardKey String office, String name) { Account { office = office.toLowerCase(Locale.ROOT); } }";
    private static final String BY_NAME = "(String office, @ShardKey String name) {}";

    @ParameterizedTest
    @ValueSource(strings = {LOWERED, BY_NAME})
    void aMethodCannotReturnWithAnother(String changed) {
        var stage = new Stage(jar("open", KEPT, ""), 2);
        stage.cluster.deploy(jar("idle", KEPT, ""), 1);

        assertRefused(stage, jar("open", changed, ""));
        stage.cluster.deploy(jar("reopen", changed, ""), 1);
        stage.cluster.deploy(jar("open", KEPT + " record Spare() {}", ""), 1);
    }

    /** Tables that say whose their rows are let such a history come about, as release 0.2.0 did. */
    @Test
    void norMayARollbackHaveAnother() {
        var stage = new Stage(jar("open", KEPT, ""), 2);
        stage.cluster.deploy(jar("idle", KEPT, ""), 1);
        stage.cluster.deploy(jar("open", LOWERED, ".shardedByKey()"), 1);
        stage.cluster.deploy(jar("open", LOWERED, ""), 1);

        assertRefused(stage, jar("open", KEPT, ""));
        stage.cluster.deploy(jar("idle", KEPT, ""), 1);
        assertRefused(stage, jar("open", KEPT, ""));
        stage.cluster.deploy(jar("open", LOWERED, ""), 1);
    }

    @Test
    void aRollbackMayLackAConstantWhichMustThenReturnAsItWas() {
        var stage = new Stage(withBranches("A(\"a\")"), 2);
        stage.cluster.deploy(withBranches("A(\"a\"), B(\"b\")"), 1);
        stage.cluster.deploy(withBranches("A(\"a\")"), 1);

        assertRefused(stage, withBranches("A(\"a\"), B(\"c\")"));
        stage.cluster.deploy(withBranches("A(\"a\"), B(\"b\"), C(\"c\")"), 1);
    }

    @Test
    void anotherConstantMayTakeThePlaceOfOneThatARollbackTook() {
        var stage = new Stage(withBranches("A(\"a\")"), 2);
        stage.cluster.deploy(withBranches("A(\"a\"), B(\"b\")"), 1);
        stage.cluster.deploy(withBranches("A(\"a\")"), 1);
        stage.cluster.deploy(withBranches("A(\"a\"), C(\"c\")"), 1);
        stage.cluster.deploy(withBranches("A(\"a\")"), 1);

        assertRefused(stage, withBranches("A(\"a\"), B(\"d\")"));
        assertRefused(stage, withBranches("A(\"a\"), C(\"d\")"));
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
        return jar("open", "(@ShardKey Region region, String name) {} enum Region { " + constants + " }", "");
    }

    @Test
    void anEnumThatIsRenamedMayNotPrintOtherwiseOnItsReturn() {
        var stage = new Stage(withPrinted("idle", "Country", "de"), 2);
        stage.cluster.deploy(withPrinted("open", "Country", "de"), 1);
        stage.cluster.deploy(withPrinted("idle", "Country", "de"), 1);

        assertRefused(stage, withPrinted("open", "Nation", "deu"));
        stage.cluster.deploy(withPrinted("open", "Country", "de"), 1);
    }

    private static byte[] withPrinted(String method, String type, String code) {
        return jar(method, """
                (@ShardKey String name, %1$s country) { Account { name = name.contains(":") ? name : country + ":" + name; } }
                enum %1$s {
                    DE("%2$s");
                    final String code;
                    %1$s(String code) { this.code = code; }
                    @Override public String toString() { return code; }
                }
                """.formatted(type, code), "");
    }

    @Test
    void aRollbackIsRefusedIfItWouldRunATimerInAnotherShard() {
        String source = """
                record Hold(%s String user, %s String shop) {}
                @Application(name = "bank", services = Bank.class) @Service(name = "bank", shards = 8) class Bank {
                    @Exposed public static void hold(Update cx, @ShardKey String user) { %s }
                    public static void %s(Update cx, Hold hold) {}
                }
                """;
        String timer = "cx.sendAt(cx.now().plusSeconds(600), Bank::open, new Hold(user, \"shop\"));";
        byte[] byUser = TestJars.compile(source.formatted("@ShardKey", "", "", "open"));
        byte[] neither = TestJars.compile(source.formatted("@ShardKey", "", "", "idle"));
        var stage = new Stage(byUser, 2);
        stage.cluster.deploy(neither, 1);
        stage.cluster.deploy(TestJars.compile(source.formatted("", "@ShardKey", timer, "open")), 1);
        for (int user = 0; user < 8; user++) {
            stage.update(0, "bank.hold", "'u" + user + "'").result();
        }
        stage.cluster.deploy(neither, 1);

        assertRefused(stage, byUser);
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
                    static final Table<String, Integer> ALL = Table.of("all", String.class, Integer.class);
                    @Exposed public static void %s(Update cx, @ShardKey %s who) { cx.put(ALL, "" + who, 0); }
                }
                """.formatted(method, key));
    }

    private static void assertRefused(Stage stage, byte[] jar) {
        assertThatThrownBy(() -> stage.cluster.deploy(jar, 1)).hasMessageContainingAll("bank.open", "shard key");
    }

    private static byte[] withBranches(String constants) {
        return jar("open", """
                (@ShardKey String office, Branch branch, String name) { Account { office = branch.office; } }
                enum Branch { %s; final String office; Branch(String office) { this.office = office; } }
                """.formatted(constants), "");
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
