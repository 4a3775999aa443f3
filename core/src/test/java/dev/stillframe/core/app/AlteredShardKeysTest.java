package dev.stillframe.core.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An argument must pick the same shard in each version, or it would miss its rows. */
class AlteredShardKeysTest {
    private static final String SHOP = """
            @Application(name = "shop", services = Orders.class) class Shop {}
            record Order(@ShardKey String buyer, String seller) { Order { ORDER } }
            record Tenant(String name) { Tenant { TENANT } }
            class Names {
                static String checked(String name) { if (name.isEmpty()) { throw new IllegalArgumentException(); } return name; }
                static String lower(String name) { return checked(name).toLowerCase(Locale.ROOT); }
                static String upper(String name) { return name.toUpperCase(Locale.ROOT); }
            }
            @Service(name = "orders", shards = 2) class Orders {
                @Exposed public static void place(Update cx, Order order) {}
                @Exposed public static void join(Update cx, @ShardKey Tenant tenant) {}
            }
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ORDER  | ''                             | buyer = buyer.toLowerCase(Locale.ROOT); | orders.place
            ORDER  | buyer = buyer.strip();         | ''                                      | orders.place
            ORDER  | buyer = Names.lower(buyer);    | buyer = Names.upper(buyer);             | orders.place
            ORDER  | buyer = buyer.substring(0, 2); | buyer = buyer.substring(0, 3);          | orders.place
            ORDER  | ''                             | if (buyer == null) { buyer = seller; }  | orders.place
            TENANT | ''                             | name = Names.lower(name);               | orders.join
            """)
    void aConstructorMayNotMakeAnotherKey(String where, String before, String after, String method)
            throws InvalidApplication {
        assertThat(obstacles(where, before, after))
                .singleElement()
                .asString()
                .startsWith(method + ": has a constructor that makes another shard key");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                      | seller = seller.strip();
            ''                                      | buyer = Objects.requireNonNull(buyer, "a buyer");
            ''                                      | buyer = Names.checked(buyer);
            buyer = buyer.strip();                  | Names.checked(seller); seller = seller.trim(); buyer = buyer.strip();
            buyer = buyer.toLowerCase(Locale.ROOT); | buyer = Names.lower(buyer);
            """)
    void itMayChangeAllElse(String before, String after) throws InvalidApplication {
        assertThat(obstacles("ORDER", before, after)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            buyer = Optional.of(buyer).map(name -> name.%s()).get();                                         | trim | strip
            buyer = Optional.of(buyer).map(String::%s).get();                                                | trim | strip
            class Rule { String of(String name) { return name.%s(); } } buyer = new Rule().of(buyer);        | trim | strip
            enum Rule { A; String of(String name) { return name.%s(); } } buyer = Rule.A.of(buyer);          | trim | strip
            class Rule { static final String END = " x".%s(); } buyer = buyer + Rule.END;                    | trim | strip
            class Rule { static final String A = " x".%s(), B = "".trim(), END = A + B; } buyer += Rule.END; | trim | strip
            buyer += B; } static final String A, B; static { B = A = " x".%s();                              | trim | strip
            buyer += B; } static final String A, B; static { var x = " x".%s(); A = ""; B = x;               | trim | strip
            enum Rule { A("%s"); final String end; Rule(String end) { this.end = end; } } buyer += Rule.A.end; | x | y
            var text = new StringBuilder(); text.append(%s); buyer = text.toString();                        | buyer | seller
            char[] letters = buyer.toCharArray(); letters[0] = %s; buyer = String.valueOf(letters);          | 65 | 66
            if (buyer.length() > %s) { buyer = buyer.substring(0, 2); }                                      | 3 | 4
            buyer = buyer.%s;                                               | trim().substring(1) | substring(1).trim()
            """)
    void theChangeIsSeenWhereverItLies(String body, String before, String after) throws InvalidApplication {
        assertThat(obstacles("ORDER", body.formatted(before), body.formatted(before)))
                .isEmpty();
        aConstructorMayNotMakeAnotherKey("ORDER", body.formatted(before), body.formatted(after), "orders.place");
    }

    @Test
    void aRecordWhoseKeyComesFromALambdaMayGainAField() throws InvalidApplication {
        String body =
                "String given = buyer; buyer = Optional.ofNullable(given).map(name -> name.trim()).orElse(seller);";
        String wider = SHOP.replace("record Order(", "record Order(long cents, ")
                .replace("ORDER", body)
                .replace("TENANT", "");

        assertThat(Program.load(TestJars.compile(wider), 1).incompatibilities(load("ORDER", body), false))
                .isEmpty();
    }

    @Test
    void aClassWhoseConstantItUsesMayGainAnother() throws InvalidApplication {
        String body =
                "enum Tier { A %s } class Rule { static final String END = \" x\".trim() %s; } buyer += Rule.END + Tier.A;";

        assertThat(obstacles("ORDER", body.formatted("", ""), body.formatted(", B", ", MORE = END.trim()")))
                .isEmpty();
    }

    /** The first column is the constructor's body, and the second has the type of its component {@code part}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            key = part.office;               | enum Part { A("%s"); final String office; Part(String o) { office = o; } } | a | b
            key = Part.valueOf(name).office; | enum Part { A("%s"); final String office; Part(String o) { office = o; } } | a | b
            key = "" + part.ordinal();       | enum Part { %s }                                                | A, B | B, A
            key = "" + part;                 | enum Part { A; public String toString() { return "%s"; } }      | a | b
            key = part.of();                 | enum Part { %s; String of() { return "b"; } }                   | A { String of() { return "a"; } }, B | A, B { String of() { return "a"; } }
            try { key = Part.valueOf(name).name(); } catch (RuntimeException e) { key = ""; } | enum Part { %s } | A | A, B
            key = part.text();               | record Part(String text) { Part { text = text.%s(); } }         | trim | strip
            key = part.text();               | record Part(String text) { Part { %s } }                        | ; | text = text.trim();
            key = part.text();               | record Part(String text) { Part { if (text == null) text = "%s"; } } | a | b
            key = part.all().get(0).text();  | record Part(List<In> all) {} record In(String text) { In { text = text.%s(); } } | trim | strip
            key = part.in().office;          | record Part(In in) {} enum In { A("%s"); final String office; In(String o) { office = o; } } | a | b
            key = "" + part;                 | record Part(String text) { public String toString() { return text.%s(); } } | trim | strip
            key = "" + part;                 | record Part(String text %s) {}                                  | `` | , int more
            key = "" + part;                 | record Part(String text) { Part { text = text.%s(); } }         | trim | strip
            key = "" + Objects.hash(part);   | sealed interface Part {} record In(String text %s) implements Part {} | `` | , int more
            key = Optional.of(part).map(Object::toString).get(); | record Part(String text %s) {}              | `` | , int more
            key = "" + new Part();           | class Top { public String toString() { return "%s"; } } class Made extends Top {} record Part() { public String toString() { return "" + new Made(); } } | a | b
            Object any = part; key = any instanceof Hq ? "a" : "b"; | interface Hq {} record Part(String text) %s {} | `` | implements Hq
            Object any = part; key = switch (any) { case Hq hq -> "a"; default -> "b"; }; | interface Hq {} record Part(String text) %s {} | `` | implements Hq
            key = part.of();                 | sealed interface Part { default String of() { return "a"; } } record A(int n) implements Part { %s } | public String of() { return "b"; } } record B(int n) implements Part { | } record B(int n) implements Part { public String of() { return "b"; }
            key = Hq.class.isInstance(part) ? "a" : "b"; | interface Hq {} record Part(String text) %s {} | `` | implements Hq
            key = Names.of(key, name);       | enum Part {} class Names { static String of(String a, String b) { return a + b + %s; } } | a | b
            """)
    void norMayAnythingThatItIsMadeOfChange(String body, String types, String before, String after)
            throws InvalidApplication {
        Program deployed = keyedByPart(body, types.formatted(before));

        assertThat(keyedByPart(body, types.formatted(before)).incompatibilities(deployed, false))
                .isEmpty();
        assertThat(keyedByPart(body, types.formatted(after)).incompatibilities(deployed, false))
                .hasSize(2)
                .allMatch(obstacle -> obstacle.contains("has a constructor that makes another shard key"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            key = part.name();               | enum Part { %s }                                                | A | A, B
            key = Part.valueOf(name).office; | enum Part { %s; final String office; Part(String o) { office = o; } } | A("a") | A("a"), B("b")
            key = part.text();               | record Part(String text %s) {}                                  | `` | , int more
            key = part.text();               | record Part(String text, String note) { Part { %s } }           | ; | Objects.requireNonNull(text); if (note == null) note = "";
            key = part.text(); tags = Set.copyOf(tags); Objects.requireNonNull(part); | record Part(String text, In in) { %s } enum In {} | ; | int size() { return 1; }
            key = switch (part) { case In in -> in.text(); }; | sealed interface Part {} record In(String text %s) implements Part {} | `` | , int more
            key = name.isEmpty() ? "" : name; Objects.requireNonNull(part); | enum Part { %s }                 | A, B | B, A
            key = name.substring(0, name.indexOf('/')); Names.check(); | enum Part {} class Names { static void check() { %s } } | ; | "".trim();
            """)
    void whatItIsNotMadeOfMay(String body, String types, String before, String after) throws InvalidApplication {
        assertThat(keyedByPart(body, types.formatted(after))
                        .incompatibilities(keyedByPart(body, types.formatted(before)), false))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "" + Objects.hash(part)       | %s       | String | UUID
            "%s".formatted(part)          | %s       | String | Lang
            "%s".formatted(part)          | %s       | Lang   | String
            "" + part.hashCode()          | List<%s> | String | UUID
            "" + Objects.hash(part.all()) | In       | String | UUID
            """)
    void norMayTheTypeOfAComponentThatItIsMadeOf(String key, String type, String before, String after)
            throws InvalidApplication {
        String source = """
                record Page(%s part, @ShardKey String key) { Page { key = KEY; } } record In(List<%%s> all) {}
                enum Lang { DE; public String toString() { return "de"; } }
                @Application(name = "site", services = Pages.class) @Service(name = "pages", shards = 2) class Pages {
                    @Exposed public static void view(Update cx, Page page) {}
                }
                """.formatted(type);
        Program deployed =
                Program.load(TestJars.compile(source.replace("%s", before).replace("KEY", key)), 1);
        Program next = Program.load(TestJars.compile(source.replace("%s", after).replace("KEY", key)), 1);

        assertThat(next.incompatibilities(deployed, false))
                .singleElement()
                .asString()
                .contains("makes another shard key");
    }

    @ParameterizedTest
    @CsvSource({"String, UUID, 1", "List<String>, List<UUID>, 1", "UUID, UUID, 0"})
    void norMayItsRecordsTypeArguments(String before, String after, int obstacles) throws InvalidApplication {
        String source = """
                record Page<T>(T owner, @ShardKey String key) { Page { key = "" + Objects.hash(owner); } }
                @Application(name = "site", services = Pages.class) @Service(name = "pages", shards = 2) class Pages {
                    @Exposed public static void view(Update cx, Page<%s> page) {}
                }
                """;
        Program deployed = Program.load(TestJars.compile(source.formatted(before)), 1);

        assertThat(Program.load(TestJars.compile(source.formatted(after)), 1).incompatibilities(deployed, false))
                .hasSize(obstacles);
    }

    @Test
    void aGenericRecordsArgumentsMayBeRenamed() throws InvalidApplication {
        String source = """
                record ForUser<T>(@ShardKey String user, T body) { ForUser { if (user == null) user = "guest"; } } record Note(int id) {}
                @Application(name = "site", services = Pages.class) @Service(name = "pages", shards = 2) class Pages {
                    @Exposed public static void view(Update cx, ForUser<Note> page) {}
                }
                """;
        Program renamed = Program.load(TestJars.compile(source.replace("Note", "Memo")), 1);

        assertThat(renamed.incompatibilities(Program.load(TestJars.compile(source), 1), false))
                .isEmpty();
    }

    private static Program keyedByPart(String body, String types) throws InvalidApplication {
        return Program.load(TestJars.compile("""
                record Account(@ShardKey String key, String name, Part part, Set<String> tags) { Account { %s } } %s
                @Application(name = "bank", services = Bank.class) @Service(name = "bank", shards = 2) class Bank {
                    @Exposed public static void deposit(Update cx, Account account) {}
                    @Exposed public static int balance(Read cx, Account account) { return 0; }
                }
                """.formatted(body, types)), 1);
    }

    private static List<String> obstacles(String where, String before, String after) throws InvalidApplication {
        return load(where, after).incompatibilities(load(where, before), false);
    }

    private static Program load(String where, String body) throws InvalidApplication {
        return Program.load(TestJars.compile(SHOP.replace(where, body).replaceAll("ORDER|TENANT", "")), 1);
    }
}
