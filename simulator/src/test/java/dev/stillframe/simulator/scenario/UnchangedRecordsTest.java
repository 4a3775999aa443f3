package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.metrics.Counter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A record that is put as it was read or received has its own hidden fields, and no other's. */
class UnchangedRecordsTest {
    private static final String SOURCE = """
            record User(String id %s) { %s }
            record Team(List<User> users) { %s }
            record Pair(User lead, User deputy) {}
            @Application(name = "club", services = Club.class) @Service(name = "club") class Club {
                static final Table<Integer, Team> TEAMS = Table.of("teams", Integer.class, Team.class);
                static final Table<Integer, Pair> PAIRS = Table.of("pairs", Integer.class, Pair.class);
                @Exposed public static void make(Update cx, Team team) {
                    cx.put(TEAMS, 0, team);
                    cx.put(PAIRS, 0, new Pair(team.users().get(0), team.users().get(1)));
                }
                @Exposed public static void later(Update cx, Team team) { cx.sendAt(cx.now().plusSeconds(30), Club::make, team); }
                @Exposed public static void shuffle(Update cx) {
                    cx.put(TEAMS, 0, cx.get(TEAMS, 0).orElseThrow());
                    Pair pair = cx.get(PAIRS, 0).orElseThrow();
                    cx.put(PAIRS, 0, new Pair(pair.deputy(), pair.lead()));
                }
                @Exposed public static List<User> team(Read cx) { return cx.get(TEAMS, 0).orElseThrow().users(); }
                @Exposed public static User lead(Read cx) { return cx.get(PAIRS, 0).orElseThrow().lead(); }
            }
            """;
    private static final String CREDIT = ", long credit";
    private static final String TEAM = "{'users':[{'id':'b','credit':500},{'id':'a','credit':7}]}";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            String role | User { role = role == null ? "member" : role; } | '' | 500 7
            char role   | ''                                              | '' | 500 7
            String role | User { role = role == null ? "member" : role; } | Team { users = users.stream().sorted(Comparator.comparing(User::id)).toList(); } | 7 500
            """)
    void evenIfReadingARowChangesIt(String added, String user, String team, String credits) {
        var stage = new Stage(jar(CREDIT, "", ""), 1);
        stage.update(0, "club.make", TEAM).result();
        stage.cluster.deploy(jar("", "", ""), 1);
        stage.cluster.deploy(jar(", " + added, user, team), 1);

        stage.update(0, "club.shuffle", "{}").result();

        stage.cluster.deploy(jar(", " + added + CREDIT, user, team), 1);
        assertThat(creditsOf(stage)).isEqualTo(credits);
        assertThat(stage.read(0, "club.lead", "{}").result().get("credit").asInt())
                .isEqualTo(7);
    }

    @Test
    void andSoItIsTakenDuringARollback() {
        String raising = "User { id = id.toUpperCase(Locale.ROOT); }";
        var stage = new Stage(jar("", raising, ""), 1);
        stage.cluster.deploy(jar(CREDIT, "", ""), 1);
        stage.update(0, "club.make", TEAM).result();
        stage.cluster.deploy(jar("", raising, ""), 1);

        stage.update(0, "club.shuffle", "{}").result();

        stage.cluster.deploy(jar(CREDIT, "", ""), 1);
        assertThat(creditsOf(stage)).isEqualTo("500 7");
        assertThat(stage.read(0, "club.lead", "{}").result().get("credit").asInt())
                .isEqualTo(7);
    }

    /** A field that is 0 is not stored, so the message looks like one of the old version's. */
    @Test
    void aMessageThatMayHaveZeroedOneIsKeptForTheNewerVersion() {
        var stage = new Stage(jar("", "", ""), 1);
        stage.cluster.deploy(jar(CREDIT, "", ""), 1);
        stage.update(0, "club.make", TEAM).result();
        stage.update(0, "club.later", TEAM.replaceAll("\\d+", "0")).result();
        stage.cluster.deploy(jar("", "", ""), 1);

        stage.runFor(31_000);

        assertThat(stage.count(Counter.MESSAGES_FAILED)).isOne();
    }

    @Test
    void soIsOneThatAnotherVersionMadeInAnEarlierRollback() {
        var stage = new Stage(jar("", "", ""), 1);
        stage.cluster.deploy(jar(CREDIT, "", ""), 1);
        stage.update(0, "club.make", TEAM).result();
        stage.cluster.deploy(jar(CREDIT + ", String nickname", "", ""), 1);
        stage.cluster.deploy(jar(CREDIT, "", ""), 1);
        stage.update(0, "club.later", TEAM.replaceAll("\\d+", "0")).result();
        stage.cluster.deploy(jar("", "", ""), 1);

        stage.runFor(31_000);

        assertThat(stage.count(Counter.MESSAGES_FAILED)).isOne();
    }

    @Test
    void aMessageLeavesAFieldThatNoRollbackHasHidden() {
        var stage = new Stage(jar(CREDIT, "", ""), 1);
        stage.update(0, "club.make", TEAM).result();
        stage.cluster.deploy(jar("", "", ""), 1);
        stage.update(0, "club.later", "{'users':[{'id':'b'},{'id':'a'}]}").result();
        stage.cluster.deploy(jar(", String nickname", "", ""), 1);
        stage.cluster.deploy(jar("", "", ""), 1);

        stage.runFor(31_000);

        stage.cluster.deploy(jar(CREDIT, "", ""), 1);
        assertThat(stage.count(Counter.MESSAGES_FAILED)).isZero();
        assertThat(creditsOf(stage)).isEqualTo("500 7");
    }

    @Test
    void recordsThatLookAlikeFollowTheirHoldersThroughASort() {
        String source = """
                record Price(int cents %s) {}
                record Line(String name, Price price) {}
                record Order(List<Line> lines) { Order { %s } }
                @Application(name = "shop", services = Shop.class) @Service(name = "shop") class Shop {
                    static final Table<Integer, Order> ORDERS = Table.of("orders", Integer.class, Order.class);
                    @Exposed public static void make(Update cx, Order order) { cx.put(ORDERS, 0, order); }
                    @Exposed public static void touch(Update cx) { cx.put(ORDERS, 0, cx.get(ORDERS, 0).orElseThrow()); }
                    @Exposed public static Line first(Read cx) { return cx.get(ORDERS, 0).orElseThrow().lines().getFirst(); }
                }
                """;
        byte[] sorting = TestJars.compile(
                source.formatted("", "lines = lines.stream().sorted(Comparator.comparing(Line::name)).toList();"));
        byte[] newer = TestJars.compile(source.formatted(", int off", ""));
        var stage = new Stage(sorting, 1);
        stage.cluster.deploy(newer, 1);
        stage.update(
                        0,
                        "shop.make",
                        "{'lines':[{'name':'pen','price':{'cents':9,'off':5}},{'name':'ink','price':{'cents':9,'off':1}}]}")
                .result();
        stage.cluster.deploy(sorting, 1);

        stage.update(0, "shop.touch", "{}").result();

        stage.cluster.deploy(newer, 1);
        assertThat(stage.read(0, "shop.first", "{}").result().toString()).contains("ink", "\"off\":1");
    }

    @Test
    void oneThatAConstructorRemakesIsNotTakenForItsNeighbour() {
        String source = """
                record Price(int amount %s) {}
                record Prices(Map<String, Price> all %s) { %s }
                @Application(name = "shop", services = Shop.class) @Service(name = "shop") class Shop {
                    static final Table<Integer, Prices> ALL = Table.of("all", Integer.class, Prices.class);
                    @Exposed public static void make(Update cx, Prices prices) { cx.put(ALL, 0, prices); }
                    @Exposed public static void touch(Update cx) { cx.put(ALL, 0, cx.get(ALL, 0).orElseThrow()); }
                    @Exposed public static Price pen(Read cx) { return cx.get(ALL, 0).orElseThrow().all().get("pen"); }
                }
                """;
        String migration = """
                Prices {
                    if (!inCents && all != null && all.size() == 2) { all = Map.of("desk", new Price(all.get("desk").amount() * 100), "pen", new Price(all.get("pen").amount() * 100)); }
                    inCents = true;
                }""";
        var stage = new Stage(TestJars.compile(source.formatted(", int off", "", "")), 1);
        stage.update(0, "shop.make", "{'all':{'desk':{'amount':100,'off':50},'pen':{'amount':1,'off':7}}}")
                .result();
        stage.cluster.deploy(TestJars.compile(source.formatted("", ", boolean inCents", migration)), 1);

        stage.update(0, "shop.touch", "{}").result();

        stage.cluster.deploy(TestJars.compile(source.formatted(", int off", ", boolean inCents", "")), 1);
        assertThat(stage.read(0, "shop.pen", "{}").result().get("off").asInt()).isEqualTo(7);
    }

    @Test
    void aCallbackMayPutWhatTheOldVersionsHandlerHasMade() {
        String source = """
                record User(String mail %s) {}
                @Application(name = "club", services = Club.class) @Service(name = "club") class Club {
                    static final Table<Integer, User> USERS = Table.of("users", Integer.class, User.class);
                    @Exposed public static void make(Update cx, User user) { cx.put(USERS, 0, user); }
                    @Exposed public static void rename(Update cx, String mail) { cx.send(Club::check, mail, Club::store, 0); }
                    public static User check(Update cx, String mail) { return new User(mail %s); }
                    public static void store(Update cx, Integer key, Outcome<User> user) {
                        cx.put(USERS, key, ((Outcome.Done<User>) user).value());
                    }
                    @Exposed public static User get(Read cx) { return cx.get(USERS, 0).orElseThrow(); }
                }
                """;
        byte[] older = TestJars.compile(source.formatted("", ""));
        byte[] newer = TestJars.compile(source.formatted(CREDIT, ", 0"));
        var stage = new Stage(older, 1);
        stage.cluster.deploy(newer, 1);
        stage.update(0, "club.make", "{'mail':'old','credit':500}").result();
        stage.cluster.deploy(older, 1);

        stage.update(0, "club.rename", "'new'").result();
        stage.runFor(500);

        stage.cluster.deploy(newer, 1);
        assertThat(stage.read(0, "club.get", "{}").result().toString()).contains("new", "500");
        stage.assertUnharmed();
    }

    /** The row has two pens that differ only in the hidden field, and between them some ink. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lines = lines.stream().filter(line -> line.count() > 0).toList(); | 5 7 9
            if (spare == null) spare = ink;                                   | 5 0 7 9 9
            """)
    void aConstructorMayDropOrShareRecords(String constructor, String expected) {
        String source = """
                record Line(String name, int count %s) {}
                record Cart(List<Line> lines, Line ink, Line spare) { Cart { lines = lines == null ? List.of() : lines; %s } }
                @Application(name = "shop", services = Shop.class) @Service(name = "shop") class Shop {
                    static final Table<Integer, Cart> ALL = Table.of("all", Integer.class, Cart.class);
                    @Exposed public static void make(Update cx, Cart cart) { cx.put(ALL, 0, cart); }
                    @Exposed public static void touch(Update cx) { cx.put(ALL, 0, cx.get(ALL, 0).orElseThrow()); }
                    @Exposed public static Cart get(Read cx) { return cx.get(ALL, 0).orElseThrow(); }
                }
                """;
        byte[] whole = TestJars.compile(source.formatted(", int off", ""));
        var stage = new Stage(whole, 1);
        stage.update(0, "shop.make", """
                {'lines':[{'name':'pen','count':1,'off':5},{'name':'ink','count':0,'off':0},{'name':'pen','count':1,'off':7}],
                 'ink':{'name':'red','count':1,'off':9}}""").result();
        stage.cluster.deploy(TestJars.compile(source.formatted("", constructor)), 1);

        stage.update(0, "shop.touch", "{}").result();

        stage.cluster.deploy(whole, 1);
        assertThat(String.join(" ", stage.read(0, "shop.get", "{}").result().findValuesAsText("off")))
                .isEqualTo(expected);
    }

    private static String creditsOf(Stage stage) {
        return String.join(" ", stage.read(0, "club.team", "{}").result().findValuesAsText("credit"));
    }

    private static byte[] jar(String fields, String user, String team) {
        return TestJars.compile(SOURCE.formatted(fields, user, team));
    }
}
