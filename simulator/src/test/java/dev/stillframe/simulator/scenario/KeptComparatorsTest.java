package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A constructor's comparator has an identity, and code that the JDK skips for one and the same set, so nobody may share it. */
class KeptComparatorsTest {
    private static final String SOURCE = """
            record Sizes(Set<Integer> all) {
                Sizes {
                    var sorted = new TreeSet<Integer>(Comparator.reverseOrder());
                    sorted.addAll(all);
                    all = Collections.unmodifiableSortedSet(sorted);
                }
                Object order() { return ((SortedSet<Integer>) all).comparator(); }
            }
            @Application(name = "shop", services = Shop.class) @Service(name = "shop") class Shop {
                static final Table<Integer, Sizes> T = Table.of("t", Integer.class, Sizes.class);
                @Exposed public static void put(Update cx) { cx.put(T, 1, new Sizes(Set.of(1, 2))); }
                public static Sizes one(Read cx, int key) { return new Sizes(Set.of(1, 2)); }
                public static List<Sizes> list(Read cx, int key) { return List.of(new Sizes(Set.of(1, 2))); }
                static Sizes get(Read cx) { return %s; }
                @Exposed public static boolean run(Read cx) { return get(cx).order() == get(cx).order(); }
            }
            """;

    @ParameterizedTest
    @ValueSource(strings = {"cx.call(Shop::one, 1)", "cx.call(Shop::list, 1).getFirst()", "cx.get(T, 1).orElseThrow()"})
    void eachRecipientHasItsOwn(String sizes) {
        var stage = new Stage(TestJars.compile(SOURCE.formatted(sizes)), 1);
        stage.update(0, "shop.put", "{}").result();

        for (int read = 0; read < 3; read++) {
            assertThat(stage.read(0, "shop.run", "{}").outcome()).isEqualTo("false");
        }
    }
}
