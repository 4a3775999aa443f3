package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.cluster.Limits;
import dev.stillframe.simulator.scenario.Stage.Reply;
import org.junit.jupiter.api.Test;

/** A record whose fields are all false takes one byte of {@code value_bytes}, and over a hundred as JSON. */
class LongJsonTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = Shelf.class) class Shop {}
            @Service(name = "shelf") class Shelf {
                static final Table<Integer, Integer> MARKS = Table.of("marks", Integer.class, Integer.class);

                public record Flags(
                        boolean isShownToEveryVisitorOfTheShop,
                        boolean isSoldOutInEveryWarehouse,
                        boolean isWaitingForItsFirstReview) {}

                @Exposed public static List<Flags> list(Read cx, int count) {
                    return Collections.nCopies(count, new Flags(false, false, false));
                }
                @Exposed public static List<Flags> mark(Update cx, int count) {
                    cx.put(MARKS, 0, count);
                    return Collections.nCopies(count, new Flags(false, false, false));
                }
                @Exposed public static int marked(Read cx, int unused) { return cx.get(MARKS, 0).orElse(0); }
            }
            """);

    private final Stage stage = new Stage(JAR, 1, Limits.DEFAULTS, 128 << 20, 1);

    @Test
    void aReadIsRefusedIfItsTextWouldNotFit() {
        assertThat(stage.read(0, "shelf.list", 100_000).code()).isEqualTo("ok");

        assertTooLong(stage.read(0, "shelf.list", 200_000));
    }

    @Test
    void soIsAnUpdateAndItChangesNothing() {
        assertThat(stage.update(0, "shelf.mark", 50_000).code()).isEqualTo("ok");

        assertTooLong(stage.update(0, "shelf.mark", 200_000));
        assertThat(stage.read(0, "shelf.marked", 0).outcome()).isEqualTo("50000");
        stage.assertUnharmed();
    }

    private static void assertTooLong(Reply reply) {
        assertThat(reply.code()).isEqualTo("over_budget");
        assertThat(reply.message()).contains("16 MiB as JSON");
    }
}
