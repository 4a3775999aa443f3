package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK skips {@code equals} for one and the same object, so a call within a node must pass a copy, as one between nodes does. */
class OwnEqualsStepsTest {
    private static final String SOURCE = """
            record Tag(int id) {
                @Override public int hashCode() { return id; }
                @Override public boolean equals(Object other) { throw new Rejected("compared"); }
            }
            record All(Tag one, List<Tag> list, Set<Tag> set, Map<Tag, Tag> map, Optional<Tag> some) {}
            @Application(name = "tags", services = Tags.class) @Service(name = "tags") class Tags {
                static final Tag TAG = new Tag(1);
                public static Tag tag(Read cx, int key) { return TAG; }
                public static boolean is(Read cx, Tag tag) { return Objects.equals(tag, TAG); }
                public static All echo(Read cx, All all) { return all; }
                @Exposed public static boolean run(Read cx) {
                    All a = cx.call(Tags::echo, new All(TAG, List.of(TAG), Set.of(TAG), Map.of(TAG, TAG), Optional.of(TAG)));
                    All b = cx.call(Tags::echo, a);
                    try {
                        return !%s;
                    } catch (Rejected compared) {
                        return true;
                    }
                }
            }
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Objects.equals(cx.call(Tags::tag, 1), cx.call(Tags::tag, 1))",
                "cx.call(Tags::is, TAG)",
                "Objects.equals(a.one(), b.one())",
                "Objects.equals(a.list().getFirst(), b.list().getFirst())",
                "Objects.equals(a.set().iterator().next(), b.set().iterator().next())",
                "Objects.equals(a.map().keySet().iterator().next(), b.map().keySet().iterator().next())",
                "a.some().equals(b.some())"
            })
    void equalsRunsForWhatACallHasPassed(String comparison) {
        var stage = new Stage(TestJars.compile(SOURCE.formatted(comparison)), 1);

        assertThat(stage.read(0, "tags.run", "{}").outcome()).isEqualTo("true");
    }
}
