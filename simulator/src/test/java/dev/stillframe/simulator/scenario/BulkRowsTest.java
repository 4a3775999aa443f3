package dev.stillframe.simulator.scenario;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.updates.submit.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a node does for a client's bulk load. */
class BulkRowsTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Books.class, Desk.class}) class Shop {}

            record Price(@ShardKey int id, String note) {
                Price {
                    if (note != null) { throw new IllegalArgumentException(note); }
                }
            }

            @Service(name = "books", shards = 2) class Books {
                /** Gives the number of shards that there were when it ran. */
                @Exposed @ReadsOwnService public static int load(Update cx, List<Price> rows) { return cx.askAll(Books::one, 0).get().size(); }

                public static int one(Read cx, int unused) { return 1; }

                static final Table<Integer, Integer> MARKS = Table.of("marks", Integer.class, Integer.class).shardedByKey();

                @Exposed public static void mark(Update cx, @ShardKey int id) { cx.put(MARKS, id, id); }
            }

            @Service(name = "desk") class Desk {
                @Exposed public static int load(Update cx, List<Price> rows) { return rows.size(); }
            }
            """);

    private static final String LOAD = "stillframe-load-";
    private static final List<Integer> IDS = IntStream.range(0, 32).boxed().toList();

    private final Stage stage = new Stage(JAR, 2);

    @Test
    void aReadOfTheMethodNamesEachRowsShardAndRunsNothing() {
        Stage.Reply sharded = stage.read(0, "books.load", rows(IDS));

        assertThat(sharded.code()).isEqualTo("not_found");
        assertThat(sharded.message())
                .endsWith(IDS.stream().map(this::shardOf).collect(joining(",", "the shards of its rows are [", "]")));
        assertThat(stage.read(0, "desk.load", rows(IDS)).message()).endsWith("the shards of its rows are []");
    }

    @Test
    void aConstructorsErrorHasAnotherCode() {
        assertThat(stage.read(0, "books.load", "[{'id':4,'note':'the shards of its rows are [0]'}]")
                        .code())
                .isEqualTo("bad_request");
    }

    @Test
    void aShardRefusesAnothersRowsUnrun() {
        assertThat(load(rowsOfFirstShard(), LOAD + 1)).isEqualTo("ok");
        assertThat(load(rows(IDS), LOAD + 2)).isEqualTo("not_found");
    }

    /** They may be another service's, which the update sends on. */
    @Test
    void butOnlyInALoad() {
        assertThat(load(rows(IDS), "payroll")).isEqualTo("ok");
        assertThat(load(rows(IDS), null)).isEqualTo("ok");
    }

    @Test
    void soItDoesIfTheyWereItsOwnWhenTheyWereSent() {
        String rows = rowsOfFirstShard();
        stage.cluster.administer(0, 0, new Command.ReshardService("books", 4), _ -> {});
        List<Stage.Reply> loads = new ArrayList<>();
        for (int round = 0; round < 300; round++) {
            loads.add(stage.startUpdate(round % 6, "books-0.load", rows, LOAD + round));
            stage.runFor(5);
        }

        assertThat(loads).map(load -> stage.await(load).code()).containsOnly("ok", "not_found");
        assertThat(loads)
                .filteredOn(load -> load.code().equals("ok"))
                .allMatch(load -> load.result().asInt() == 2);
    }

    private String load(String rows, String key) {
        return stage.await(stage.startUpdate(0, "books-0.load", rows, key)).code();
    }

    private String rowsOfFirstShard() {
        return rows(IDS.stream().filter(id -> shardOf(id).equals("0")).toList());
    }

    private String shardOf(int id) {
        return stage.update(0, "books-0.mark", id).code().equals("ok") ? "0" : "1";
    }

    private static String rows(List<Integer> ids) {
        return ids.stream().map(id -> "{'id':" + id + "}").collect(joining(",", "[", "]"));
    }
}
