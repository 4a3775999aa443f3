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
                record Tree(List<Tree> children) {}
                enum One { X } enum Two { X, Y }
                sealed interface Any {} sealed interface Few {} record Cash() implements Any, Few {} record Card() implements Any {}
                @Service(name = "shop") class Shop { %s }
                """.formatted(methods)), 1);
    }
}
