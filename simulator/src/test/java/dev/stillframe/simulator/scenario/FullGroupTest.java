package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.message.Stalled;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.updates.submit.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a group at its limit of data must still do. */
class FullGroupTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            @Service(name = "front", shards = 40) class Front {
                @Exposed public static void send(Update cx, int count) {
                    for (int i = 0; i < count; i++) { cx.send(Back::add, "x".repeat(600_000)); }
                }
                @Exposed public static void clear(Update cx) { cx.send(Back::clear, 0); }
            }
            @Service(name = "back") class Back {
                static final Table<Long, String> ROWS = Table.of("rows", Long.class, String.class);
                static final Table<Long, Integer> NOTES = Table.of("notes", Long.class, Integer.class);

                @Exposed public static void fill(Update cx, int rows) {
                    for (int i = 0; i < rows; i++) { cx.put(ROWS, cx.newId(), "x".repeat(10_000)); }
                }
                public static void add(Update cx, String text) { cx.put(ROWS, cx.newId(), text.substring(0, 100_000)); }
                @Exposed public static void drop(Update cx, int rows) {
                    for (var row : cx.scan(ROWS, null, null, rows)) { cx.delete(ROWS, row.key()); }
                }
                public static void clear(Update cx, int unused) { drop(cx, 300); note(cx, ""); }
                public static void note(Update cx, String text) { cx.put(NOTES, cx.newId(), 0); }
                @Exposed public static void post(Update cx, int count) {
                    for (int i = 0; i < count; i++) { cx.send(Back::note, "x".repeat(100_000)); }
                }
                @Exposed public static int notes(Read cx) { return cx.scan(NOTES, null, null, 1000).size(); }
                @Exposed public static List<String> talk(Update cx) { return List.of("x".repeat(2_000_000)); }
            }
            """);

    @Test
    void theRetryOfAnUpdateWithALongReplyIsAnswered() {
        Stage stage = Stage.cramped(JAR, 1, 40);
        JsonNode first =
                stage.await(stage.startUpdate(0, "back.talk", "{}", "key")).result();
        fill(stage);
        stage.runFor(15_000);

        Stage.Reply again = stage.await(stage.startUpdate(0, "back.talk", "{}", "key"));
        assertThat(again.code()).isEqualTo("ok");
        assertThat(again.result()).isEqualTo(first);
    }

    @Test
    void aQueueDoesNotWaitForTheRoomThatItHoldsItself() {
        Stage stage = Stage.cramped(JAR, 1, 64);
        fill(stage);
        stage.update(0, "back.drop", 100).result();
        stage.update(0, "back.post", 20).result();

        stage.awaitOutcome(0, "back.notes", "{}", "20");
        assertThat(stage.update(0, "back.fill", 1).code()).isEqualTo("ok");
    }

    @Test
    void manyQueuesOfLargeMessagesSayWhyTheyWaitAndHideNoDelete() {
        Stage stage = Stage.cramped(JAR, 2, 128);
        fill(stage);
        var homes = stage.cluster.awaitLeader(0).replica().status().services();
        int sender = 1 - homes.get("back");
        List<String> shards = IntStream.range(0, 40)
                .mapToObj(shard -> "front-" + shard)
                .filter(shard -> homes.get(shard) == sender)
                .limit(12)
                .toList();
        shards.forEach(shard -> stage.update(0, shard + ".send", 1).result());
        stage.update(0, shards.getLast() + ".send", 3).result();
        stage.runFor(5_000);

        assertThat(stage.administer(0, sender, new Command.Messages(new Triage(Triage.Verb.LIST, "")))
                        .body()
                        .get("waiting"))
                .hasSize(12)
                .allMatch(queue -> queue.get("cause").asText().contains("limit of data"));
        stage.update(0, shards.getLast() + ".clear", "{}").result();
        stage.awaitOutcome(0, "back.notes", "{}", "1");
        stage.runFor(10_000);
        assertThat(stage.warnings()).noneMatch(warning -> warning.contains("wait"));
    }

    @Test
    void aSkipThatOutgrowsTheReserveSaysSo() {
        Stage stage = Stage.cramped(JAR, 2, 64);
        fill(stage);
        int receiver =
                stage.cluster.awaitLeader(0).replica().status().services().get("back");
        stage.update(0, "front-1.send", 6).result();
        stage.runFor(1_000);
        stage.administer(0, receiver, new Command.Messages(new Triage(Triage.Verb.SKIP, "front-1:back")))
                .result();
        stage.runFor(3_000);

        assertThat(stage.warnings()).anyMatch(warning -> warning.contains(Stalled.SKIP_STOPPED));
    }

    private static void fill(Stage stage) {
        for (int rows : new int[] {100, 5}) {
            assertThat(IntStream.range(0, 200)
                            .mapToObj(_ -> stage.update(0, "back.fill", rows))
                            .filter(reply -> !reply.code().equals("ok"))
                            .findFirst()
                            .orElseThrow()
                            .message())
                    .contains("limit of data");
        }
    }
}
