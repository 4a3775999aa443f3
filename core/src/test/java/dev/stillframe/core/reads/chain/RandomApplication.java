package dev.stillframe.core.reads.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The source of an application whose reads do whatever a seed picks, mistakes included. */
public final class RandomApplication {
    public static final int SERVICES = 4;
    public static final int METHODS = 24;
    public static final int KEYS = 12;

    /** A type, how to make one from the int {@code n}, and how to make an int from one that is named {@code v}. */
    private record Shape(String type, String make, String digest) {}

    private static final List<Shape> ARGUMENTS = List.of(
            new Shape("@ShardKey int", "n", "v"),
            new Shape("@ShardKey String", "\"k\" + n", "v.hashCode()"),
            new Shape("Pair", "new Pair(n, n % 2)", "v.a() + (int) v.b()"),
            new Shape("Blob", "new Blob(n % 5 == 0 ? null : n, new byte[70 + n])", "v.bytes().length + v.bytes()[0]++"),
            new Shape("Many", "new Many(n, new ArrayList<>(List.of(\"x\", \"y\" + n)))", "v.names().hashCode()"));

    private static final List<Shape> RESULTS = List.of(
            new Shape("Integer", "n", "v"),
            new Shape("Item", "new Item(\"é\\\"?\" + n, n, List.of(n, -n))", "v.next() + v.name().length()"),
            new Shape("List<Integer>", "new ArrayList<>(List.of(n, 1))", "v.getFirst()"),
            new Shape("Page", "new Page(n, item, numbers)", "v.total() + v.numbers().size()"),
            new Shape("Page", "new Page(n, item, numbers)", "v.total()"),
            new Shape("Blob", "new Blob(n, new byte[] {(byte) n})", "v.bytes()[0]++"),
            new Shape("Many", "new Many(n, new ArrayList<>(List.of(\"z\" + n)))", "v.key()"),
            new Shape("Set<String>", "new HashSet<>(List.of(\"z\", \"k\" + n, \"a\"))", "v.toString().hashCode()"),
            new Shape("Raised", "new Raised(n, n == 0 ? 0.0 / n : -0.0, null)", "v.toString().hashCode()"),
            new Shape("Map<String, Item>", "item == null ? null : Map.of(\"i\", item)", "(v == null ? 0 : v.size())"));

    private final SplittableRandom random;
    private final List<Shape> arguments = new ArrayList<>();
    private final List<Shape> results = new ArrayList<>();

    private boolean indexed;

    public RandomApplication(long seed) {
        random = new SplittableRandom(seed);
        for (int method = 0; method < METHODS; method++) {
            arguments.add(method % 2 == 0 ? ARGUMENTS.getFirst() : any(ARGUMENTS));
            results.add(any(RESULTS));
        }
    }

    /** Has some reads scan an index, whose entries only a cluster makes. */
    public RandomApplication withIndexes() {
        indexed = true;
        return this;
    }

    /**
     * Method {@code m0} is in service {@code s0}, and so on in turn. Those with even numbers take an int. So does each service's
     * update, {@code write}.
     */
    public String source() {
        var source = new StringBuilder("""
                @Application(name = "shop", services = {Spread.class, S0.class, S1.class, S2.class, S3.class}) class Shop {}
                record Pair(@ShardKey int a, long b) {}
                record Blob(@ShardKey Integer key, byte[] bytes) {}
                record Many(@ShardKey int key, List<String> names) {
                    Many { for (String name : names) if (name.isEmpty()) throw new Rejected("no name"); }
                }
                record Raised(int n, double real, List<Long> none) { Raised { n++; } }
                record Item(String name, int next, List<Integer> numbers) {}
                enum Kind { NEW, IN_PROGRESS }
                record Note(Kind kind, java.time.Instant at, Optional<Item> item, Pair pair, List<Item> items) {}
                record Page(int total, Item item, List<Integer> numbers) {}
                @Service(name = "spread", shards = 2, reshardable = true) class Spread {
                    static final Table<Integer, Long> OWNED = Table.of("owned", Integer.class, Long.class).shardedByKey();
                    @Exposed public static void write(Update cx, @ShardKey int n) { cx.put(OWNED, n, cx.get(OWNED, n).orElse(0L) + 1); }
                    public static long one(Read cx, @ShardKey int n) { return cx.get(OWNED, n).orElse(0L); }
                    public static int some(Read cx, int n) { return cx.scan(OWNED, n, null, 3).hashCode(); }
                }
                """);
        for (int service = 0; service < SERVICES; service++) {
            source.append("""
                    @Service(name = "s%d", shards = %d) class S%1$d {
                    static final Table<Integer, Item> ITEMS = Table.of("items", Integer.class, Item.class).perShard();
                    static final Table<Pair, Long> PAIRS = Table.of("pairs", Pair.class, Long.class).perShard();
                    static final Table<String, String> TEXTS = Table.of("texts", String.class, String.class).perShard();
                    static final Table<Integer, Long> OWNED = Table.of("owned", Integer.class, Long.class).shardedByKey();
                    static final Table<Integer, Note> NOTES = Table.of("notes", Integer.class, Note.class).perShard();
                    static int key(int x) { return Math.floorMod(x, %d); }
                        @Exposed public static void write(Update cx, @ShardKey int x) {
                            int n = key(x);
                            cx.put(ITEMS, n, new Item("item " + x, x, List.of(n, x)));
                            cx.put(PAIRS, new Pair(n, 300L * (n & 1)), (long) x);
                            cx.put(TEXTS, "a long key " + n, "word ".repeat(n) + "!");
                            cx.put(NOTES, n, new Note(Kind.values()[n & 1], cx.now(), cx.get(ITEMS, n), new Pair(n, x), List.of()));
                        }
                    """.formatted(service, 1 + random.nextInt(3), KEYS));
            if (indexed) {
                source.append(
                        "static final Index<Integer, Integer, Item> BY_NEXT = ITEMS.index(\"by_next\", Integer.class, (n, item) -> item.next());\n");
            }
            for (int method = service; method < METHODS; method += SERVICES) {
                source.append(method(method));
            }
            source.append("}\n");
        }
        return source.toString();
    }

    private String method(int number) {
        boolean recursive = random.nextInt(5) == 0;
        var body = new StringBuilder(recursive ? "if (key(x) > 5) { int n = key(x) - 3; " + call(number) + " }\n" : "");
        for (int left = 1 + random.nextInt(4); left > 0; left--) {
            body.append("{ int n = key(x); ").append(statement(number)).append(" }\n");
        }
        if (indexed && number % 3 == 0) {
            body.append("for (var row : cx.scan(BY_NEXT.all(), 1 + key(x)).rows()) x += row.value().next();\n");
        }
        return """
                @Exposed %s public static %s m%d(Read cx, %s given) {
                int x; Item item = null; List<Integer> numbers = List.of();
                { var v = given; x = %s; }
                %s int n = x; return %s; }
                """.formatted(
                        recursive ? "@Recursive" : "",
                        results.get(number).type(),
                        number,
                        arguments.get(number).type(),
                        arguments.get(number).digest(),
                        body,
                        results.get(number).make());
    }

    private String statement(int method) {
        int kind = random.nextInt(20);
        if (kind < 9 && method < METHODS - 1) {
            return call(random.nextInt(method + 1, METHODS));
        }
        if (kind < 17) {
            return any(List.of(
                    "item = cx.get(ITEMS, n).orElse(null); x += item == null ? 1 : item.next();",
                    "x += cx.get(PAIRS, new Pair(n, 300L * (n % 2))).orElse(2L).intValue();",
                    "x += cx.get(TEXTS, \"a long key \" + n).orElse(\"\").indexOf('!');",
                    "x += cx.get(NOTES, n).map(note -> note.toString().hashCode()).orElse(3);",
                    "x += cx.call(Spread::one, n).intValue() + cx.askAll(Spread::some, n).get().hashCode();",
                    "for (var row : cx.scan(ITEMS, n, null, 4)) x += row.value().next();",
                    "for (var row : cx.scanBackward(TEXTS, null, null, n)) x += row.value().length();",
                    "for (var row : cx.scanPrefix(PAIRS, 5, n)) x += row.value().intValue();"));
        }
        return "if (n < 3) { "
                + any(List.of(
                        "if (n > 0) throw new Rejected(\"no \" + x);",
                        "if (n == 0) throw new IllegalStateException();",
                        "x += cx.get(OWNED, n).orElse(0L).intValue();",
                        "x += cx.caller().toString().hashCode();",
                        "x += cx.now().getNano();",
                        "cx.log(\"at \" + x);",
                        "try { cx.get(ITEMS, null); } catch (RuntimeException e) { x += e.getMessage().length(); }",
                        "x += \"a\".repeat(9000).indexOf('a');",
                        call(random.nextInt(METHODS))))
                + " }";
    }

    private String call(int callee) {
        String method = "S" + callee % SERVICES + "::m" + callee;
        String argument = arguments.get(callee).make();
        Shape result = results.get(callee);
        String use = "x += " + result.digest() + ";"
                + switch (result.type()) {
                    case "Item" -> "item = v;";
                    case "List<Integer>" -> "numbers = v;";
                    default -> "";
                };
        return any(List.of(
                        "T v = cx.call(M, A); U",
                        "Pending<T> p = cx.ask(M, A); for (T v : Arrays.asList(p.get(), p.get())) { U }",
                        "var a = A; for (T v : cx.askEach(M, List.of(a, a)).get()) { U }",
                        "for (T v : cx.askAll(M, A).get()) { U }",
                        "try { T v = cx.call(M, A); U } catch (Rejected | ServiceError e) { x += e.getMessage().length(); }",
                        "x += List.of(cx, cx.ask(M, A), cx.askEach(M, List.of())).toString().hashCode();"))
                .replaceAll("\\bT\\b", result.type())
                .replaceAll("\\bM\\b", method)
                .replaceAll("\\bA\\b", argument)
                .replaceAll("\\bU\\b", use);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
