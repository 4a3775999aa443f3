package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Failure;
import org.junit.jupiter.api.Test;

/** A deployment is judged by all that earlier versions have stored, in every group. */
class StoredDataTest {
    private static final String GOLD = "record User(int id, Tier tier) {} enum Tier { GOLD }";
    private static final String BASIC = "record User(int id, Tier tier) {} enum Tier { BASIC }";

    private final Stage stage = new Stage(shop(GOLD), 2);

    @Test
    void oneRowAmongManyKeepsOutAVersionThatCannotReadIt() {
        stage.update(0, "users.put", "{\"id\": 99999, \"tier\": \"GOLD\"}").result();
        stage.cluster.deploy(shop(GOLD + """
                @Exposed public static void fill(Update cx) { for (int i = 0; i < 2500; i++) put(cx, new User(i, null)); }
                """), 1);
        stage.update(0, "users-0.fill", "{}").result();
        stage.update(0, "users-1.fill", "{}").result();

        assertThat(refusalOf(shop(BASIC))).contains("users.users: cannot read a row", "Tier has no \"GOLD\"");

        stage.update(0, "users.put", "{\"id\": 99999}").result();
        stage.cluster.deploy(shop(BASIC), 1);
        stage.assertUnharmed();
    }

    @Test
    void aConstructorIsTriedAsItWillRun() {
        String user = """
                record User(int id, Long from, Long to) { User { %s } static boolean equals(Long a, Long b) { return a == b; } }
                """;
        var own = new Stage(shop(user.formatted("")), 2);
        own.update(0, "users.put", "{'id': 1, 'from': 5000, 'to': 5000}").result();
        byte[] stricter =
                shop(user.formatted("if (from != null && equals(from, to)) throw new Rejected(\"to itself\");"));

        assertThatThrownBy(() -> own.cluster.deploy(stricter, 1)).hasMessageContaining("to itself");
    }

    @Test
    void soDoesATimer() {
        stage.update(0, "users.later", "{\"id\": 1, \"tier\": \"GOLD\"}").result();

        assertThat(refusalOf(shop(BASIC))).contains("users.put: cannot read a message");
    }

    @Test
    void aNewFieldMayNotBeRequiredEvenIfNothingIsStoredYet() {
        String required =
                "record User(int id, Tier tier, int age) { User { if (age < 18) throw new Rejected(\"no\"); } }";

        assertThat(refusalOf(shop(required + "enum Tier { GOLD }"))).contains("refuses a value without [age]");
    }

    @Test
    void aTableReturnsOnlyWithTheOrderOfItsKeysConstants() {
        String sizes = GOLD + """
                enum Size { %s }
                static final Table<Size, Integer> SIZES = Table.of("sizes", Size.class, Integer.class).perShard();
                @Exposed public static void count(Update cx) { cx.put(SIZES, Size.M, 1); }
                """;
        stage.cluster.deploy(shop(sizes.formatted("S, M")), 1);
        stage.update(0, "users-1.count", "{}").result();
        stage.cluster.deploy(shop(GOLD), 1);

        assertThat(refusalOf(shop(sizes.formatted("S, L, M")))).contains("users.sizes", "[S, M]");
        stage.cluster.deploy(shop(sizes.formatted("S, M, L")), 1);
    }

    private String refusalOf(byte[] jar) {
        return stage.cluster.tryDeploy(0, jar, 1) instanceof Failure failure ? failure.message() : "accepted";
    }

    private static byte[] shop(String members) {
        return TestJars.compile("""
                @Application(name = "shop", services = Users.class) @Service(name = "users", shards = 2) class Users {
                    %s
                    static final Table<Integer, User> USERS = Table.of("users", Integer.class, User.class).perShard();
                    @Exposed public static void put(Update cx, User user) { cx.put(USERS, user.id(), user); }
                    @Exposed public static void later(Update cx, User user) {
                        cx.sendAt(cx.now().plusSeconds(3600), Users::put, user);
                    }
                }
                """.formatted(members.replace("User(int id", "User(@ShardKey int id")));
    }
}
