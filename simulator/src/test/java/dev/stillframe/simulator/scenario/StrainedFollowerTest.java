package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower goes on while a replica or another table's group is down, and through blocks that a node cannot hold all at once. */
class StrainedFollowerTest {
    private static final int SHARDS = 4;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Stock.class, Desk.class}) class Shop {}

            @Service(name = "desk") class Desk {
                static final Table<Integer, Integer> NOTES = Table.of("notes", Integer.class, Integer.class);

                @Exposed public static void note(Update cx, int key) { cx.put(NOTES, key, key); }
            }

            @Service(name = "stock", shards = 4) class Stock {
                static final Table<Integer, Flags> ITEMS = Table.of("items", Integer.class, Flags.class).perShard();

                record Flag(boolean %s) {}

                record Flags(List<Flag> flags) {}

                @Exposed public static void fill(Update cx, int kilobytes) {
                    cx.put(ITEMS, cx.shard(), new Flags(Collections.nCopies(kilobytes, new Flag(true))));
                }
            }
            """.formatted("f".repeat(1_000)));

    private String token;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aDeadReplicaDelaysOneRequestAndNotEach(int dead) {
        Stage stage = new Stage(JAR, 1);
        int door = (dead + 1) % 3;
        changes(stage, door);
        stage.cluster.machine(dead).cutPower();
        stage.runFor(2_000);
        changes(stage, door);

        long began = stage.cluster.timeline().nowMicros();
        for (int round = 0; round < 10; round++) {
            stage.update(door, "stock-0.fill", 1).result();
            assertThat(changes(stage, door).get("changes")).hasSize(1);
        }

        assertThat(stage.cluster.timeline().nowMicros() - began).isLessThan(1_000_000);
    }

    @Test
    void aLargeBlockInEveryGroupComesInItsTurn() {
        Stage stage = new Stage(JAR, new Topology(SHARDS, 1), Limits.DEFAULTS, 64 << 20, 1);
        changes(stage, 0);
        for (int shard = 0; shard < SHARDS; shard++) {
            stage.update(0, "stock-" + shard + ".fill", 11_000).result();
        }
        stage.runFor(300);

        List<Integer> keys = new ArrayList<>();
        JsonNode body;
        do {
            body = changes(stage, 0);
            body.get("changes").forEach(change -> keys.add(change.get("key").asInt()));
        } while (body.get("more").asBoolean());

        assertThat(keys).isEqualTo(IntStream.range(0, SHARDS).boxed().toList());
    }

    @Test
    void followersThatWaitForADeadGroupLeaveRoomForThoseOfOtherTables() {
        Stage stage = new Stage(JAR, new Topology(SHARDS, 1), Limits.DEFAULTS, 64 << 20, 1);
        changes(stage, 0);
        stage.cluster.machine(1).cutPower();
        stage.runFor(2_000);
        List<Response> early = new ArrayList<>();
        for (int follower = 0; follower < 17; follower++) {
            stage.cluster.submitExport(0, (it, done) -> it.changes("stock", "items", token, done), early::add);
        }
        stage.runFor(100);

        assertThat(stage.export(0, (it, done) -> it.changes("desk", "notes", token, done))
                        .code())
                .isEqualTo("ok");
        assertThat(early).map(response -> ((Failure) response).code()).containsExactly(Code.OVERLOADED);
    }

    private JsonNode changes(Stage stage, int node) {
        JsonNode body = stage.export(node, (it, done) -> it.changes("stock", "items", token, done))
                .body();
        token = body.get("token").asText();
        return body;
    }
}
