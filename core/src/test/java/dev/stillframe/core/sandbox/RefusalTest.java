package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Code that would diverge. None of it ever runs, except static initializers that build plain values. */
class RefusalTest {
    /** A statement, and part of its refusal. */
    private static final String STATEMENTS = """
            System.currentTimeMillis();                                   # use cx.now()
            Instant.now();                                                # Instant.now is not allowed; use cx.now()
            Supplier<LocalDate> today = LocalDate::now;                   # LocalDate.now is not allowed
            Stream.of(1).map(n -> System.nanoTime());                     # System.nanoTime is not allowed
            new Date();                                                   # new java.util.Date is not allowed
            Clock.systemUTC();                                            # use cx.now()
            ZoneId.systemDefault();                                       # use a ZoneOffset
            ZoneOffset.systemDefault();                                   # use a ZoneOffset
            ZoneId.of("Europe/Paris").getDisplayName(null, null);         # use a ZoneOffset
            Locale.getDefault();                                          # use Locale.ROOT
            new String(new byte[1]);                                      # pass StandardCharsets.UTF_8
            Math.random();                                                # use cx.newId()
            new Random(1);                                                # use cx.newId()
            UUID.randomUUID();                                            # use cx.newId()
            java.util.concurrent.ThreadLocalRandom.current();             # use cx.newId()
            Collections.shuffle(new ArrayList<>());                       # sort by a key
            BigInteger.TEN.isProbablePrime(1);                            # draws random numbers
            System.identityHashCode(cx);                                  # use a key of your own
            new IdentityHashMap<String, String>();                        # use HashMap
            new LinkedHashMap<String, String>(4, 1f, true);               # the access order
            "a".intern();                                                 # compare with equals
            List.of(1).parallelStream();                                  # use stream()
            IntStream.of(1).parallel();                                   # leave the stream sequential
            Stream.of(1).collect(Collectors.groupingByConcurrent(n -> n)); # use toMap or groupingBy
            Thread.currentThread();                                       # one thread
            new java.util.concurrent.atomic.AtomicLong();                 # one thread
            synchronized (cx) {}                                          # synchronized is not allowed
            cx.notify();                                                  # one thread
            System.out.println();                                         # use cx.log
            new java.io.StringWriter();                                   # does no I/O
            System.getProperty("user.language");                          # keep settings in a Table
            Integer.getInteger("limit");                                  # keep settings in a Table
            Runtime.getRuntime();                                         # does no I/O
            cx.getClass().getDeclaredFields();                            # reflection is not allowed
            new Rejected("no").getStackTrace();                           # use cx.log
            new java.text.DecimalFormat();                                # String.format
            new BitSet();                                                 # see docs/build/determinism.md
            cx.call((Read read, Integer n) -> n, 1);                      # use a method reference
            ReadMethod<Integer, Integer> other = null; other.run(cx, 1);  # pass a method reference to cx.call
            """;

    @TestFactory
    Stream<DynamicTest> eachIsNamedWithItsLineAndWhatToUseInstead() {
        List<String[]> cases =
                STATEMENTS.lines().map(line -> line.split(" +# ")).toList();
        List<String> problems = problems(IntStream.range(0, cases.size())
                .mapToObj(i -> "public static int m" + i + "(Read cx) { " + cases.get(i)[0] + " return 0; }\n")
                .collect(Collectors.joining()));
        return IntStream.range(0, cases.size())
                .mapToObj(i -> dynamicTest(
                        cases.get(i)[0],
                        () -> assertThat(problems)
                                .filteredOn(problem ->
                                        problem.startsWith("shop.Shop.m" + i + "(Shop.java:" + (i + 1) + "): "))
                                .anyMatch(problem -> problem.contains(cases.get(i)[1]))));
    }

    @Test
    void declarationsAreCheckedToo() {
        assertThat(problems("""
                static int counter;
                static synchronized void locked() {}
                static native void foreign();
                static class Bag extends ArrayList<String> {}
                static class Mortal { @SuppressWarnings("removal") protected void finalize() {} }
                static class Vague extends RuntimeException { public String getMessage() { return ""; } }
                static class Vain { public int hashCode() { return super.hashCode(); } }
                static class Loud extends RuntimeException { void show() { printStackTrace(); } }
                record Ask(@ShardKey int id) { public int id() { return id / 2; } }
                static List<Object> use(Ask ask) { return List.of(Bag.class, Mortal.class, Vague.class, Vain.class, Loud.class); }
                """))
                .map(problem -> problem.substring(0, problem.indexOf(';')))
                .containsExactlyInAnyOrder(
                        "shop.Shop.counter: is static but not final",
                        "shop.Shop.locked(Shop.java:2): synchronized is not allowed",
                        "shop.Shop.foreign(Shop.java): native code is not allowed",
                        "shop.Shop$Ask.id(Shop.java:9): routing runs no service code",
                        "shop.Shop$Bag: extending java.util.ArrayList is not allowed",
                        "shop.Shop$Mortal.finalize(Shop.java:5): a finalizer would run at no fixed time",
                        "shop.Shop$Vague.getMessage(Shop.java:6): an exception may not override it",
                        "shop.Shop$Vain.hashCode(Shop.java:7): java.lang.Object.hashCode is not allowed",
                        "shop.Shop$Loud.show(Shop.java:8): shop.Shop$Loud.printStackTrace is not allowed");
    }

    @Test
    void aFinalStaticMayNotHoldAnythingThatCanChange() {
        assertThat(problems("""
                static final Map<String, String> CACHE = new HashMap<>();
                static final int[] COUNTS = {0};
                static final List<StringBuilder> NESTED = List.of(new StringBuilder());
                record Holder(Optional<Map<String, List<Integer>>> inside) {}
                static final Holder DEEP = new Holder(Optional.of(Map.of("a", new ArrayList<>())));
                enum Tier { GOLD; int uses; }
                static final IntSupplier NEXT = counter(new int[] {Tier.GOLD.ordinal()});
                static IntSupplier counter(int[] cell) { return () -> cell[0]++; }
                static final Iterator<Integer> CURSOR = List.of(1, 2, 3).iterator();
                """))
                .map(problem -> problem.substring(0, problem.indexOf(',')))
                .containsExactlyInAnyOrder(
                        "shop.Shop.CACHE: holds java.util.LinkedHashMap",
                        "shop.Shop.COUNTS: holds int[]",
                        "shop.Shop.NESTED: holds java.lang.StringBuilder",
                        "shop.Shop.DEEP: holds java.util.ArrayList",
                        "shop.Shop$Tier.GOLD: holds shop.Shop$Tier",
                        "shop.Shop.NEXT: holds int[]",
                        "shop.Shop.CURSOR: holds java.util.ImmutableCollections$ListItr");
    }

    @Test
    void aComposedFunctionCannotHideWhatCanChange() {
        assertThat(problems("""
                static Function<String, Integer> counter(int[] cell) { return _ -> cell[0]++; }
                static final Comparator<String> ORDER = Comparator.comparing(counter(new int[1])).reversed();
                static final Function<String, String> NAME = counter(new int[1]).andThen(String::valueOf);
                static final Comparator<String> FINE = Comparator.comparing(String::length).thenComparing(s -> s);
                """))
                .map(problem -> problem.substring(0, problem.indexOf(',')))
                .containsExactlyInAnyOrder("shop.Shop.ORDER: holds int[]", "shop.Shop.NAME: holds int[]");
    }

    @Test
    void staticInitializersAreMeteredAndMayNotFail() {
        assertThat(problems("static { for (long i = 0; i >= 0; i++) {} }"))
                .containsExactly("shop.Shop: its static initializer ran out of steps");
        assertThat(problems("static final int N = Integer.parseInt(\"x\");"))
                .containsExactly(
                        "shop.Shop: its static initializer threw NumberFormatException: For input string: \"x\"");
    }

    private static List<String> problems(String members) {
        byte[] jar = TestJars.service(members);
        return catchThrowableOfType(InvalidApplication.class, () -> Program.load(jar, 1))
                .problems();
    }
}
