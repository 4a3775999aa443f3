package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A client keeps a copy of a sharded table, from its rows and then its changes. */
class FollowedTableTest {
    private static final int KEYS = 200;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Prices.class}) class Shop {}

            @Service(name = "prices", shards = 2) class Prices {
                static final Table<Integer, Price> PRICES = Table.of("prices", Integer.class, Price.class).shardedByKey();

                record Price(int version, String note) {}

                static final Table<Integer, Flags> WORDY = Table.of("wordy", Integer.class, Flags.class).perShard();

                record Flag(boolean %s) {}

                record Flags(List<Flag> flags) {}

                record Bulk(@ShardKey int id, int rows, int kilobytes) {}

                @Exposed public static void bulk(Update cx, Bulk bulk) {
                    for (int row = 0; row < bulk.rows(); row++) {
                        cx.put(WORDY, row, new Flags(java.util.stream.Stream.generate(() -> new Flag(true)).limit(bulk.kilobytes()).toList()));
                    }
                }

                record Change(@ShardKey int id, int version, int noteLength) {}

                @Exposed public static void set(Update cx, Change change) {
                    if (change.version() %% 5 == 0) {
                        cx.delete(PRICES, change.id());
                    } else {
                        cx.put(PRICES, change.id(), new Price(change.version(), "x".repeat(change.noteLength())));
                    }
                }
            }
            """.formatted("f".repeat(1_000)));

    private final Stage stage = new Stage(JAR, 3, Limits.DEFAULTS, 64 << 20, 1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, Integer> truth = new TreeMap<>();
    private final Map<Integer, Integer> copy = new TreeMap<>();
    private final List<Integer> written = new ArrayList<>();
    private final List<Integer> followed = new ArrayList<>();
    private int version;
    private int noteLength;
    private String token;

    @Test
    void theRowsAreOneFramesOverSeveralPagesAndTheChangesFollowInOrder() {
        noteLength = 20_000;
        write(KEYS);
        noteLength = 3_000;
        Map<Integer, Integer> atFirst = new TreeMap<>(truth);

        assertThat(copyRows(() -> write(20))).isGreaterThan(2);
        assertThat(copy).isEqualTo(atFirst);

        follow();
        assertThat(copy).isEqualTo(truth);
        assertThat(followed)
                .isEqualTo(written.stream().filter(each -> each > KEYS).toList());
    }

    @Test
    void itGoesOnAfterABreakThatIsLongerThanTheWindowAndAReplicasDeath() {
        copyRows(() -> {});
        write(30);
        stage.runFor(30_000);
        stage.cluster.machine(1).kill();
        stage.runFor(2_000);
        write(30);

        follow();
        assertThat(followed).isEqualTo(written);
    }

    @Test
    void aMoveAndAReshardingAreNoChanges() {
        write(KEYS);
        copyRows(() -> {});
        written.clear();
        for (Command command : List.of(new Command.MoveShard("prices-0", 2), new Command.ReshardService("prices", 4))) {
            int group = command instanceof Command.MoveShard ? 0 : 2;
            List<Response> replies = new ArrayList<>();
            stage.cluster.administer(0, group, command, replies::add);
            for (int round = 0; round < 20; round++) {
                write(10);
                follow();
                assertThat(copy).isEqualTo(truth);
            }
            assertThat(replies).singleElement().isInstanceOf(Answer.class);
        }
        assertThat(followed).isEqualTo(written);

        copy.clear();
        assertThat(copyRows(() -> {})).isEqualTo(4);
        assertThat(copy).isEqualTo(truth);
    }

    @Test
    void aFollowerThatIsTooSlowIsToldSoAndHoldsNothingBack() {
        copyRows(() -> {});
        noteLength = 50_000;
        write(100);

        assertThat(changes().code()).isEqualTo("bad_token");
        assertThat(changes().message()).contains("no longer keeps the changes");
        assertThat(stage.cluster.machine(0).replica().status().gauges().get("change_log_bytes"))
                .isLessThan(2 << 20);
    }

    @Test
    void whatCannotBeGivenWholeIsRefusedAndNotLeftOut() {
        copyRows(() -> {});
        stage.update(8, "prices.bulk", "{'id':1,'rows':40,'kilobytes':500}").result();
        stage.runFor(300);

        Stage.Reply changes = stage.export(5, (it, done) -> it.changes("prices", "wordy", token, done));
        assertThat(changes.code()).isEqualTo("bad_token");
        assertThat(changes.message()).contains("one block changed more of prices.wordy");

        stage.update(8, "prices.bulk", "{'id':1,'rows':1,'kilobytes':17000}").result();
        Stage.Reply rows = stage.export(5, (it, done) -> it.rows("prices", "wordy", null, null, done));
        if (rows.code().equals("ok")) {
            assertThat(rows.body().get("rows")).as("the other shard's").isEmpty();
            String next = rows.body().get("next").asText();
            rows = stage.export(5, (it, done) -> it.rows("prices", "wordy", null, next, done));
        }
        assertThat(rows.code()).isEqualTo("service_error");
        assertThat(rows.message()).contains("with the key 0,");
    }

    @Test
    void badRequestsAreRefused() {
        assertThat(stage.export(0, (it, done) -> it.changes("prices", "costs", null, done))
                        .code())
                .isEqualTo("not_found");
        assertThat(stage.export(0, (it, done) -> it.changes("prices", "prices", "x", done))
                        .code())
                .isEqualTo("bad_token");
        assertThat(stage.export(0, (it, done) -> it.rows("prices", "prices", null, "!", done))
                        .code())
                .isEqualTo("bad_request");
    }

    private void write(int count) {
        for (int i = 0; i < count; i++) {
            int id = random.nextInt(KEYS);
            String change = "{'id':%d,'version':%d,'noteLength':%d}".formatted(id, ++version, noteLength);
            stage.update(8, "prices.set", change).result();
            if (version % 5 == 0) {
                truth.remove(id);
            } else {
                truth.put(id, version);
                written.add(version);
            }
        }
    }

    /** Returns the number of pages. */
    private int copyRows(Runnable betweenPages) {
        token = null;
        String next = null;
        int pages = 0;
        do {
            String page = next;
            JsonNode body = stage.export(5, (it, done) -> it.rows("prices", "prices", token, page, done))
                    .body();
            body.get("rows")
                    .forEach(row -> assertThat(copy.put(
                                    row.get("key").asInt(),
                                    row.at("/value/version").asInt()))
                            .isNull());
            token = body.get("token").asText();
            next = body.get("next").textValue();
            pages++;
            betweenPages.run();
        } while (next != null);
        return pages;
    }

    private void follow() {
        stage.runFor(300);
        JsonNode body;
        do {
            body = changes().body();
            for (JsonNode change : body.get("changes")) {
                if (change.has("deleted")) {
                    copy.remove(change.get("key").asInt());
                } else {
                    followed.add(change.at("/value/version").asInt());
                    copy.put(change.get("key").asInt(), followed.getLast());
                }
            }
            token = body.get("token").asText();
        } while (body.get("more").asBoolean());
    }

    private Stage.Reply changes() {
        return stage.export(random.nextInt(3, 9), (it, done) -> it.changes("prices", "prices", token, done));
    }
}
