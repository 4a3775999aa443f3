package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.scenario.Stage.Reply;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateReadTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            @Service(name = "front") class Front {
                @Exposed public static int page(Read cx) { return cx.call(Back::row, 0); }
            }
            @Service(name = "back") class Back {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                public static int row(Read cx, int key) { return cx.get(ROWS, key).orElse(0); }
            }
            """);

    @ParameterizedTest
    @CsvSource({"0, read_deadline_ms = 5", "3, the caller allowed 3 ms", "9, max_deadline_ms = 8"})
    void aLateReadNamesWhatSetItsDeadline(int askedMs, String origin) {
        Stage stage = new Stage(
                JAR, 2, Limits.DEFAULTS.with(Limit.READ_DEADLINE_MS, 5).with(Limit.MAX_DEADLINE_MS, 8));
        stage.cluster.network().add(LinkFault.lag(Set.of(3, 4, 5), Set.of(0), 20_000));

        Reply late = stage.readWithin(askedMs, 0, "front.page", "{}");

        assertThat(late.message()).isEqualTo("front.page missed its deadline (" + origin + ")");
    }
}
