package dev.stillframe.core.updates.submit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Answer;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OldLeadersTest {
    private static final String STRICT = "Item { if (price < 0) throw new IllegalArgumentException(); }";

    @Test
    void onlyAJarThatMayRefuseWhatTheRunningOneWritesNeedsAFence() throws InvalidApplication {
        Placement lax = shop("", "");
        Placement strict = shop(STRICT, "");
        Placement larger = shop("", """
                static final Table<Long, Long> MORE = Table.of("more", Long.class, Long.class);
                @Exposed public static void count(Update cx, long id) { cx.put(MORE, id, id); }""");

        assertThat(OldLeaders.areUnsafeFor(lax, strict.release(), strict.program()))
                .isTrue();
        assertThat(OldLeaders.areUnsafeFor(lax, larger.release(), larger.program()))
                .isFalse();
        assertThat(OldLeaders.areUnsafeFor(strict, strict.release(), strict.program()))
                .isFalse();
        assertThat(OldLeaders.areUnsafeFor(null, strict.release(), strict.program()))
                .isFalse();
    }

    @Test
    void theRefusalNamesTheGroupsWhoseAnswerIsEmpty() {
        var current = new Answer(new byte[9]);

        assertThat(OldLeaders.refusal(Map.of(0, current, 1, current))).isNull();
        assertThat(OldLeaders.refusal(Map.of(0, current, 1, new Answer(new byte[0]))))
                .asString()
                .contains("0.2.0 leads g1,");
    }

    private static Placement shop(String constructor, String more) throws InvalidApplication {
        byte[] jar = TestJars.compile("""
                @Application(name = "shop", services = Items.class) class Shop {}
                record Item(int price) { %s }
                @Service(name = "items") class Items {
                    static final Table<Integer, Item> ITEMS = Table.of("items", Integer.class, Item.class);
                    @Exposed public static void put(Update cx, int price) { cx.put(ITEMS, 1, new Item(price)); }
                    %s
                }
                """.formatted(constructor, more));
        return new Placement(new Release("shop", Release.versionOf(jar), 1), Program.load(jar, 1), 1);
    }
}
