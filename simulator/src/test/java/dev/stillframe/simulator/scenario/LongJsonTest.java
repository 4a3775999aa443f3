package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.scenario.Stage.Reply;
import java.util.List;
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
                @Exposed public static void post(Update cx, int count) {
                    for (int i = 0; i < 3; i++) { cx.send(Shelf::take, Collections.nCopies(count, new Flags(false, false, false))); }
                    cx.send(Shelf::take, List.<Flags>of());
                }
                public static void take(Update cx, List<Flags> flags) {}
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

    /** Otherwise it would be committed, and a node with less room than its leader could never say so. */
    @Test
    void anUpdateMayAnswerWithNoMoreThanEveryNodeHasRoomFor() {
        Stage roomy = new Stage(JAR, 1, Limits.DEFAULTS, 1L << 30, 1);

        assertThat(roomy.read(0, "shelf.list", 200_000).code()).isEqualTo("ok");
        assertTooLong(roomy.update(0, "shelf.mark", 200_000));
    }

    @Test
    void theLogLeavesOutTheLongValuesThatABlockHasNoRoomFor() {
        stage.update(0, "shelf.post", 40_000).result();
        stage.runFor(1_000);

        List<JsonNode> messages = Stage.log(stage.cluster.machine(0)).stream()
                .flatMap(block -> block.get("messages").valueStream())
                .toList();

        assertThat(messages)
                .extracting(message -> message.get("argument").size())
                .containsExactly(40_000, 0, 0, 0);
        assertThat(messages)
                .extracting(message -> message.has("argument_omitted"))
                .containsExactly(false, true, true, false);
    }

    private static void assertTooLong(Reply reply) {
        assertThat(reply.code()).isEqualTo("over_budget");
        assertThat(reply.message()).contains("16 MiB as JSON");
    }
}
