package dev.stillframe.core.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.codec.Codec;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BrokenCallersTest {
    /** Each line is a method in the old version, the same in the new one, and what is said of it. */
    private static final String CASES = """
            void M(Update cx, A a)             | void M(Update cx, Required a)      | argument.more is now required, and calls without it fail: mark it @Added
            void M(Update cx, List<A> a)       | void M(Update cx, List<Required> a) | argument[].more is now required, and calls without it fail: mark it @Added
            void M(Update cx, Marked a)        | void M(Update cx, Required a)      | argument.more is now required, and calls without it fail: mark it @Added
            void M(Update cx, A a)             | void M(Update cx, Marked a)        |
            void M(Update cx, A a)             | void M(Update cx, Boxed a)         |
            void M(Update cx, Boxed a)         | void M(Update cx, A a)             | argument.more was removed, and calls with it fail
            void M(Update cx, Boxed a)         | void M(Update cx, Marked a)        | argument.more can no longer be null
            void M(Update cx)                  | void M(Update cx, A a)             | argument is new, and old callers send none
            void M(Update cx, int a)           | void M(Update cx, Optional<Long> a) |
            void M(Update cx, long a)          | void M(Update cx, int a)           | argument changed from long to int
            void M(Update cx, Two a)           | void M(Update cx, One a)           | argument can no longer be Y
            void M(Update cx, One a)           | void M(Update cx, String a)        |
            void M(Update cx, Tree a)          | void M(Update cx, Tree a)          |
            void M(Update cx, Any a)           | void M(Update cx, Few a)           | argument can no longer be Card
            void M(Update cx, Map<Two, A> a)   | void M(Update cx, Map<One, A> a)   | argument's key can no longer be Y
            void M(Update cx)                  | A M(Update cx)                     |
            void M(Update cx)                  | void Mx(Update cx)                 | was removed
            A M(Update cx)                     | A M(Read cx)                       | is now a read
            A M(Read cx)                       | Required M(Read cx)                |
            Required M(Read cx)                | A M(Read cx)                       | result.more was removed
            Required M(Read cx)                | Boxed M(Read cx)                   | result.more may now be null
            int M(Read cx)                     | @WasInt long M(Read cx)            | result changed from int to long
            One M(Read cx)                     | Two M(Read cx)                     | result may now be Y
            Any M(Read cx)                     | Few M(Read cx)                     |
            void M(Update cx, Card a)          | void M(Update cx, Empty a)         | argument is no longer the subtype Card, which the Java client names in "type"
            void M(Update cx, List<Card> a)    | void M(Update cx, List<Cash> a)    | argument[] is no longer the subtype Card, which the Java client names in "type"
            Card M(Read cx)                    | Typed M(Read cx)                   | result is no longer the subtype Card, which the Java client names in "type"
            void M(Update cx, Empty a)         | void M(Update cx, Card a)          |
            Card M(Read cx)                    | Empty M(Read cx)                   |
            void M(Update cx, Empty a)         | void M(Update cx, Typed a)         | argument is no longer empty, and old callers may send none
            void M(Update cx, Empty a)         | void M(Update cx, Optional<Empty> a) | argument is no longer empty, and old callers may send none
            void M(Update cx, List<Empty> a)   | void M(Update cx, List<Typed> a)   |
            void M(Update cx, long a)          | void M(Update cx, double a)        | argument changed from long to double
            void M(Update cx, int a)           | void M(Update cx, float a)         | argument changed from int to float
            void M(Update cx, BigInteger a)    | void M(Update cx, Double a)        | argument changed from BigInteger to double
            void M(Update cx, double a)        | void M(Update cx, BigDecimal a)    | argument changed from double to BigDecimal
            void M(Update cx, int a)           | void M(Update cx, double a)        |
            void M(Update cx, float a)         | void M(Update cx, double a)        |
            void M(Update cx, long a)          | void M(Update cx, BigDecimal a)    |
            double M(Read cx)                  | long M(Read cx)                    | result changed from double to long
            BigDecimal M(Read cx)              | double M(Read cx)                  | result changed from BigDecimal to double
            Set<String> M(Read cx)             | List<String> M(Read cx)            | result may now have duplicates
            List<String> M(Read cx)            | Set<String> M(Read cx)             |
            Set<A> M(Read cx)                  | Set<Required> M(Read cx)           | result[].more is new, and old callers cannot tell keys apart by it
            void M(Update cx, Map<A, A> a)     | void M(Update cx, Map<Boxed, A> a) | argument's key.more is new, and no part of a key may be left out
            void M(Update cx, Set<A> a)        | void M(Update cx, Set<Marked> a)   |
            void M(Update cx, Set<A> a)        | void M(Update cx, Set<Alike> a)    | argument[] has a new equals, by which two may be one
            void M(Update cx, @ShardKey int a) | void M(Update cx, int a)           | had its argument as its shard key, and now has no shard key
            void M(Update cx, A a)             | void M(Update cx, Keyed a)         | had no shard key, and now has the shard key id
            void M(Update cx, List<Keyed> a)   | void M(Update cx, List<A> a)       | no longer takes a bulk load
            """;

    @Test
    void eachChangeThatCouldFailAClientIsNamedAndNoOther() throws InvalidApplication {
        List<String[]> cases =
                CASES.lines().map(line -> line.split("\\s*\\|\\s*", -1)).toList();

        assertThat(BrokenCallers.between(programOf(cases, 0), programOf(cases, 1)))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, cases.size())
                        .filter(i -> !cases.get(i)[2].isEmpty())
                        .mapToObj(i -> "shop.m" + i + ": " + cases.get(i)[2])
                        .toList());
    }

    @Test
    void aCallMayLeaveOutAnAddedFieldAndNoOtherPrimitive() throws InvalidApplication {
        Program program = programOf(List.<String[]>of(new String[] {"void M(Update cx, Marked a)"}), 0);
        Codec argument = program.service("shop").method("m0").argument();
        Function<String, String> parse = json -> program.metered(
                new Allowance(10_000, 10_000),
                () -> new String(argument.toJson(argument.fromJson(json.getBytes(UTF_8))), UTF_8));

        assertThat(parse.apply("{\"id\":1}")).isEqualTo("{\"id\":1,\"more\":0}");
        assertThatThrownBy(() -> parse.apply("{\"more\":1}"))
                .hasMessageContaining("id")
                .hasMessageContaining("missing");
    }

    @Test
    void soIsEachLossOfAccess() throws InvalidApplication {
        String methods = "%s public static void a(Update cx) {} %s public static void b(Update cx) {}";
        Program open = Program.load(TestJars.service(methods.formatted("@Exposed(users = true)", "@Exposed")), 1);
        Program closed = Program.load(TestJars.service(methods.formatted("@Exposed(admin = true)", "")), 1);

        assertThat(BrokenCallers.between(open, closed))
                .containsExactly(
                        "shop.a: now needs the admin key",
                        "shop.a: is no longer for end users",
                        "shop.b: is no longer @Exposed");
        assertThat(BrokenCallers.between(closed, open)).isEmpty();
    }

    @Test
    void aLibrarysOwnMarksAreIgnored() throws InvalidApplication {
        Program program = Program.load(TestJars.service("""
                enum Level { LOW }
                @java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME)
                @java.lang.annotation.Target({java.lang.annotation.ElementType.TYPE_USE, java.lang.annotation.ElementType.RECORD_COMPONENT})
                @interface Checked { Level value() default Level.LOW; }
                record Note(@Checked(Level.LOW) long id, List<? extends @Checked String> tags, Set<@org.jspecify.annotations.Nullable Long> ids) {}
                @Exposed public static @Checked List<Note> echo(Read cx, List<@Checked(Level.LOW) Note> notes) { return notes; }
                """), 1);

        assertThat(BrokenCallers.between(program, program)).isEmpty();
    }

    private static Program programOf(List<String[]> cases, int column) throws InvalidApplication {
        String methods = IntStream.range(0, cases.size())
                .mapToObj(
                        i -> "@Exposed public static " + cases.get(i)[column].replaceFirst(" M(x?\\()", " m" + i + "$1")
                                + " { throw new Rejected(\"\"); }")
                .collect(Collectors.joining("\n"));
        return Program.load(TestJars.compile("""
                @Application(name = "shop", services = Shop.class) class App {}
                record A(int id) {}
                record Required(int id, int more) {}
                record Marked(int id, @Added int more) {}
                record Boxed(int id, Integer more) {}
                record Empty() {}
                record Typed(@Added String type) {}
                record Keyed(@ShardKey int id) {}
                record Alike(int id) { public boolean equals(Object other) { return true; } public int hashCode() { return 0; } }
                record Tree(List<Tree> children) {}
                enum One { X } enum Two { X, Y }
                sealed interface Any {} sealed interface Few {} record Cash() implements Any, Few {} record Card() implements Any {}
                @Service(name = "shop", shards = 2) class Shop { %s }
                """.formatted(methods)), 1);
    }
}
