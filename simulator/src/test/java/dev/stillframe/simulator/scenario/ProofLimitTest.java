package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Consistency;
import org.junit.jupiter.api.Test;

/** A proof's limit is on the keys that the read asks for, and not on those by which the platform looks for their loans. */
class ProofLimitTest {
    private final Stage stage = new Stage(TestJars.service("""
            static final Table<Integer, Long> SUMS = Table.of("sums", Integer.class, Long.class);
            public static void add(Update cx, int id) { cx.put(SUMS, id, 1L); }
            @Exposed @Atomic public static void transfer(Update cx, int id) { cx.update(Shop::add, id); }
            @Exposed public static int look(Read cx, int keys) { for (int id = 0; id < keys; id++) cx.get(SUMS, id); return keys; }
            """), 1);

    @Test
    void rowsThatCouldBeLentCountOnce() {
        assertThat(stage.read(0, "shop.look", 10_000, Consistency.FRESH, true).code())
                .isEqualTo("ok");
        assertThat(stage.read(0, "shop.look", 10_001, Consistency.FRESH, true).message())
                .contains("more than 10000 keys and ranges");
    }
}
