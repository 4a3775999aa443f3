package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.simulator.Machine;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The reserve that a full group lends to handlers leaves some for a message that stands before a delete. */
class LentReserveTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Docs.class, Feed.class, Janitor.class, Archive.class}) class Shop {}

            @Service(name = "docs") class Docs {
                static final Table<Long, String> TEXTS = Table.of("texts", Long.class, String.class);

                @Exposed public static void fill(Update cx, int page) { for (int i = 0; i < 20; i++) { cx.put(TEXTS, -1L - page * 20 - i, "x".repeat(10_000)); } }
                @Exposed public static void export(Update cx) { for (int i = 0; i < 5; i++) { cx.send(Archive::keep, "x".repeat(100_000)); } }
                @Exposed public static boolean has(Read cx, int page) { return cx.get(TEXTS, -1L - page * 20).isPresent(); }
                public static void add(Update cx, int chars) { cx.put(TEXTS, cx.newId(), "x".repeat(chars)); }
                public static void drop(Update cx, int page) { for (int i = 0; i < 20; i++) { cx.delete(TEXTS, -1L - page * 20 - i); } }
            }

            @Service(name = "feed") class Feed {
                @Exposed public static void send(Update cx) { for (int i = 0; i < 500; i++) { cx.send(Docs::add, 10_000); } }
            }

            @Service(name = "janitor") class Janitor {
                @Exposed public static void clean(Update cx) { cx.send(Docs::add, 20_000); cx.send(Docs::drop, 0); }
            }

            @Service(name = "archive") class Archive {
                public static void keep(Update cx, String text) {}
            }
            """);

    @Test
    void aDeleteIsReachedAfterOtherHandlersHaveTakenAllThatTheyMay() {
        Stage stage = Stage.cramped(JAR, 4, 48);
        var homes = stage.cluster.awaitLeader(0).replica().status().services();
        assertThat(homes.values()).doesNotHaveDuplicates();
        int door = 3 * homes.get("docs");
        stage.cluster.group(homes.get("archive")).forEach(Machine::cutPower);
        for (int i = 0; i < 8; i++) {
            stage.update(door, "docs.export", "{}").result();
        }
        assertThat(IntStream.range(0, 200)
                        .mapToObj(page -> stage.update(door, "docs.fill", page))
                        .filter(reply -> !reply.code().equals("ok"))
                        .findFirst()
                        .orElseThrow()
                        .message())
                .contains("limit of data");
        stage.update(door, "feed.send", "{}").result();
        stage.runFor(3_000);

        stage.update(door, "janitor.clean", "{}").result();
        stage.awaitOutcome(door, "docs.has", 0, "false");
    }
}
