package dev.stillframe.core.app;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which edits make a deployment read an indexed table again. */
class RereadTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = Shop.class) class App {}
            enum Size { S(1), M(2) { int twice() { return 4; } }; final int cm; Size(int cm) { this.cm = cm; } int twice() { return 2; } }
            enum Hue { RED, BLUE }
            sealed interface Shape { default int corners() { return 0; } }
            record Round() implements Shape {}
            record Square() implements Shape { public int corners() { return 4; } int unused() { return 5; } }
            record Id(int org, int number) { Id { if (org < 0) throw new IllegalArgumentException(); } }
            record Item(String name, Size size, Shape shape) { Item { name = name.strip(); } /*member*/ }
            record Key(int org, String text) { public String text() { return text.trim(); } }
            record Label(String text) { public String toString() { return "<" + text; } }
            interface Rule { int apply(int n); default int twice(int n) { return apply(apply(n)); } }
            class Base { static int base() { return 3; } int height() { return 6; } }
            class Tall extends Base { final int extra; Tall(int extra) { this.extra = extra; } }
            class Words { static final List<String> STOP = List.of("the", "a"); static final Map<String, Integer> RANK = Map.of("x", 1);
                static final java.util.regex.Pattern SPACE = java.util.regex.Pattern.compile(" +"); static final String OTHER = "o".repeat(2); }
            @Service(name = "shop", shards = 2) class Shop {
                /*before*/
                static final Tall TALL = new Tall(8);
                static final Rule RULE = n -> n + 9;
                static final int SEED = seed();
                static final ZoneId ZONE = ZoneId.of("Europe/Berlin");
                static final Table<Id, Item> T = Table.of("t", Id.class, Item.class).shardedBy("org");
                static final Index<Key, Id, Item> I = declare(11);
                static final Index<String, Id, Item> NAMES = T.index("names", String.class, Item::name).unique();
                static int seed() { return 10; }
                static Index<Key, Id, Item> declare(int bias) { return T.index("i", Key.class, (id, item) -> new Key(id.org(), text(item) + bias))/*local*/; }
                static String text(Item item) {
                    int kind = switch (item.size()) { case S -> 12; case M -> 13; };
                    try { kind += Integer.parseInt(item.name()); } catch (NumberFormatException e) { kind--; }
                    return new Label(Words.SPACE.split(item.name())[0]) + "" + Words.STOP.stream().filter(word -> word.length() > 1).count()
                            + Words.RANK.get("x") + item.size().cm + item.size().twice() + item.shape().corners() + Tall.base() + TALL.height()
                            + TALL.extra + RULE.twice(kind) + SEED + EnumSet.allOf(Hue.class) + Instant.EPOCH.atZone(ZONE).getHour();
                }
                @Exposed public static String page(Read cx, @ShardKey int org) { return "page" + Words.OTHER; }
            }
            """;
    private static final Program DEPLOYED = load(SOURCE);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "page"        | "other page"
            /*before*/    | static final Function<String, String> F = a -> a + 1; static int f() { return F.andThen(b -> b).apply("").length(); }
            /*member*/    | Item renamed(String to) { return new Item(to, size, shape); }
            return 5;     | return 55;
            "o".repeat(2) | "o".repeat(3)
            return 10;    | return "0123456789".length();
            """)
    void noEditOutOfItsReachDoes(String before, String after) {
        assertThat(rereadsAfter(SOURCE.replace(before, after).replace("{", "{\n")))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            + bias                  | + -bias
            declare(11)             | declare(12)
            /*local*/               | .local()
            Item::name              | item -> item.name() + 1
            case S -> 12; case M    | case M -> 12; case S
            NumberFormatException e | IllegalStateException e
            word.length() > 1       | word.length() > 2
            "the"                   | "an"
            "x", 1                  | "x", 2
            " +"                    | " *"
            S(1)                    | S(3)
            twice() { return 4;     | twice() { return 44;
            RED, BLUE               | BLUE, RED
            corners() { return 4;   | corners() { return 3;
            corners() { return 0;   | corners() { return 1;
            Shape {}                | Shape { public int corners() { return 9; } }
            "<"                     | ">"
            text.trim()             | text.strip()
            name.strip()            | name.trim()
            org < 0                 | org < 1
            return 3;               | return 33;
            return 6;               | return 66;
            final int extra;        | final int extra; int height() { return 1; }
            final int extra;        | final int extra; static int base() { return 1; }
            new Tall(8)             | new Tall(7)
            n + 9                   | n + 8
            apply(apply(n))         | apply(n)
            return 10;              | return 11;
            Europe/Berlin           | Europe/London
            """)
    void everyEditWithinItsReachDoes(String before, String after) {
        assertThat(SOURCE).contains(before);
        assertThat(rereadsAfter(SOURCE.replace(before, after))).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Rule RULE = n -> n + 9;  | Rule RULE = rule(); static Rule rule() { return n -> n + 9; }
            Map.of("x", 1)           | Collections.unmodifiableMap(new TreeMap<>(String.CASE_INSENSITIVE_ORDER))
            Item::name               | Function.<Item>identity().andThen(Item::name)
            """)
    void whatCannotBeSeenIntoDoesThoughNothingHasChanged(String before, String after) {
        String source = SOURCE.replace(before, after);

        assertThat(tableOf(load(source)).mayRefuseRowsOf(load(source))).isTrue();
    }

    @Test
    void otherRulesOfItsTimeZoneDo() throws Exception {
        var files = TestJars.classFiles(SOURCE);
        files.put("tzdb.dat", TimeZonesTest.rulesWithBerlinAs("Europe/London"));

        assertThat(tableOf(Program.load(ApplicationJar.of(files), 1)).mayRefuseRowsOf(DEPLOYED))
                .isTrue();
    }

    /** In each case the function's own instructions stay the same, and what it does with a row changes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "" + row.last()                                                     | List<Draft> last | List<Final> last
            EnumSet.complementOf(EnumSet.of(FIRST)).toString()                  | }, LOW           | }, LOW, NONE
            java.time.format.DateTimeFormatter.ofPattern("z").format(start())   | ZoneOffset.UTC;  | ZoneId.of("Asia/Tokyo");
            """)
    void anEditThatOnlyThePlatformOrTheJdkLooksAtDoes(String key, String before, String after) {
        String source = """
                @Application(name = "shop", services = Shop.class) class App {}
                enum Level { HIGH { int rank() { return 1; } }, LOW; int rank() { return 0; } }
                record Draft(String text) {}
                record Final(String text) {}
                record Item(List<Draft> drafts, List<Final> finals, List<Draft> last) {}
                @Service(name = "shop") class Shop {
                    static final Level FIRST = Level.HIGH;
                    static ZonedDateTime start() { return Instant.EPOCH.atZone(ZoneOffset.ofHours(0)); }
                    static final ZoneId OTHER = ZoneOffset.UTC;
                    static final Table<Integer, Item> T = Table.of("t", Integer.class, Item.class);
                    static final Index<String, Integer, Item> I = T.index("i", String.class, row -> %s);
                }
                """.formatted(key);
        Program deployed = load(source);

        assertThat(tableOf(load(source)).mayRefuseRowsOf(deployed)).isFalse();
        assertThat(tableOf(load(source.replace(before, after))).mayRefuseRowsOf(deployed))
                .isTrue();
    }

    private static boolean rereadsAfter(String source) {
        Program next = load(source);
        boolean rereads = tableOf(next).mayRefuseRowsOf(DEPLOYED);
        assertThat(tableOf(DEPLOYED).mayRefuseRowsOf(next)).as("the rollback").isEqualTo(rereads);
        return rereads;
    }

    private static TableType tableOf(Program program) {
        return program.services().getFirst().declaredTables().getFirst();
    }

    private static Program load(String source) {
        try {
            return Program.load(TestJars.compile(source), 1);
        } catch (InvalidApplication e) {
            throw new AssertionError(e);
        }
    }
}
