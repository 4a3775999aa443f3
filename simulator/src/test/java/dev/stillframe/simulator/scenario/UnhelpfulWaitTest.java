package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No handler is held back for a queue that gets shorter only if it runs. */
class UnhelpfulWaitTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "post", services = {East.class, West.class}) class Post {}

            @Service(name = "east") class East {
                static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

                @Exposed public static void cross(Update cx) {
                    for (int i = 0; i < 300; i++) { cx.send(West::print, i, East::printed, i); }
                }
                public static String print(Update cx, Integer id) { return "x".repeat(20_000); }
                public static void printed(Update cx, Integer id, Outcome<String> outcome) { cx.put(ROWS, id, ""); }
                @Exposed public static boolean has(Read cx, int id) { return cx.get(ROWS, id).isPresent(); }

                @Exposed public static void order(Update cx) {
                    for (int i = 0; i < 300; i++) { cx.send(West::print, i, East::forward, i); }
                }
                public static void forward(Update cx, Integer id, Outcome<String> outcome) {
                    cx.send(West::file, "x".repeat(20_000));
                    cx.put(ROWS, id, "");
                }

                @Exposed public static void fill(Update cx, int id) { cx.put(ROWS, id, "x".repeat(100_000)); }
                public static void drop(Update cx, int id) { cx.delete(ROWS, id); }
                @Exposed public static void renew(Update cx, boolean listed) {
                    for (int i = 0; i < 20; i++) { cx.send(West::render, 1_000 + i); }
                    if (listed) { cx.send(West::list, 100); } else { cx.send(West::purge, 100); }
                }
                public static void dropAll(Update cx, Page page) { for (int i = 0; i < page.id(); i++) { cx.delete(ROWS, i); } }
                public static void keep(Update cx, Page page) { cx.put(ROWS, page.id(), page.text()); }
            }

            record Page(int id, String text) {}

            @Service(name = "west") class West {
                @Exposed public static void cross(Update cx) {
                    for (int i = 0; i < 300; i++) { cx.send(East::print, i, West::printed, i); }
                }
                public static String print(Update cx, Integer id) { return "x".repeat(20_000); }
                public static void printed(Update cx, Integer id, Outcome<String> outcome) {}

                public static void file(Update cx, String text) {}
                public static void render(Update cx, int id) { cx.send(East::keep, new Page(id, "x".repeat(100_000))); }
                public static void list(Update cx, int rows) { cx.send(East::dropAll, new Page(rows, "x".repeat(90_000))); }
                public static void purge(Update cx, int rows) { for (int i = 0; i < rows; i++) { cx.send(East::drop, i); } }
            }
            """);

    @Test
    void outcomesThatLieBehindEachOthersRequestsDoNotHoldThemUp() {
        Stage stage = new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.QUEUED_MESSAGE_BYTES, 200_000));
        Stage.Reply east = stage.startUpdate(0, "east.cross", "{}", "east");
        Stage.Reply west = stage.startUpdate(3, "west.cross", "{}", "west");
        stage.await(east).result();
        stage.await(west).result();
        stage.runFor(10_000);

        assertThat(stage.read(0, "east.has", 299).outcome()).isEqualTo("true");
    }

    @Test
    void norDoThoseWhoseCallbacksSendOnBehindTheRequests() {
        Stage stage = new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.QUEUED_MESSAGE_BYTES, 1_000_000));
        stage.update(0, "east.order", "{}").result();
        stage.runFor(10_000);

        assertThat(stage.read(0, "east.has", 299).outcome()).isEqualTo("true");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFullGroupTakesDeletesThatAHandlerPassesOnBehindLargeMessages(boolean inOneLargeMessage) {
        Stage stage = Stage.cramped(JAR, 1, 48);
        assertThat(IntStream.range(0, 400)
                        .mapToObj(id -> stage.update(0, "east.fill", id).code())
                        .filter(code -> !code.equals("ok"))
                        .findFirst())
                .contains("overloaded");

        stage.update(0, "east.renew", inOneLargeMessage).result();

        stage.awaitOutcome(0, "east.has", 99, "false");
    }
}
