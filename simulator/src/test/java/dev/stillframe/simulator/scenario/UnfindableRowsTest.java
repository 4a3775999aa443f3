package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.updates.submit.Command;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A table declares nothing, but the way in which its code reads it shows where each row must be. */
class UnfindableRowsTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = Items.class) class Shop {}
            record Batch(@ShardKey long first, int count) {}
            record Query(@ShardKey long id, long other) {}
            @Service(name = "items", shards = 4) class Items {
                static final Table<Long, String> NAMES = Table.of("names", Long.class, String.class);
                @Exposed public static void load(Update cx, Batch batch) {
                    for (long id = batch.first(); id < batch.first() + batch.count(); id++) { cx.put(NAMES, id, id %% 2 == 0 ? "even" : "#" + id); }
                }
                @Exposed public static boolean has(Read cx, @ShardKey long id) { return cx.get(NAMES, id).isPresent(); }
                @Exposed public static String name(Read cx, Query query) { return cx.get(NAMES, query.id()).orElse(""); }
                %s
            }
            """;

    @Test
    void aRowThatNoMethodCouldFindIsRefused() {
        var stage = new Stage(TestJars.compile(SOURCE.formatted("")), 1);

        assertThat(stage.update(0, "items.load", "{'first':0,'count':100}").message())
                .contains("items.names", "could never be found");
        assertThat(stage.read(0, "items.has", 0).outcome()).isEqualTo("false");

        for (int id = 0; id < 20; id++) {
            stage.update(0, "items.load", "{'first':" + id + ",'count':1}").result();
            assertThat(stage.read(0, "items.has", id).outcome()).isEqualTo("true");
        }
    }

    @Test
    void aDeleteThatWouldMissItsRowIsRefusedUnlessItsShardWasPickedByName() {
        var stage = new Stage(TestJars.compile(SOURCE.formatted("""
                        @Exposed public static void clear(Update cx, Batch batch) { sweep(cx, batch.count()); }
                        @Exposed public static void sweep(Update cx, int count) { for (long id = 0; id < count; id++) { cx.delete(NAMES, id); } }
                        """)), 1);
        stage.update(0, "items.load", "{'first':0,'count':1}").result();

        assertThat(stage.update(0, "items.clear", "{'first':0,'count':20}").message())
                .contains("deletes a row of items.names");
        assertThat(stage.read(0, "items.has", 0).outcome()).isEqualTo("true");

        for (int shard = 0; shard < 4; shard++) {
            stage.update(0, "items-" + shard + ".sweep", 20).result();
        }
        assertThat(stage.read(0, "items.has", 0).outcome()).isEqualTo("false");
        stage.update(0, "items.clear", "{'first':0,'count':1}").result();
    }

    @Test
    void suchATableIsNotReshardedSinceOneKeyMayWriteAnothersRows() {
        var stage = new Stage(TestJars.compile(SOURCE.formatted("")), 1);
        stage.update(0, "items.load", "{'first':0,'count':1}").result();

        assertThat(stage.administer(0, 0, new Command.ReshardService("items", 8))
                        .message())
                .contains("nothing says whose");
    }

    @Test
    void aReadThatIsAskedByItsKeyFindsNoMore() {
        var stage = new Stage(
                TestJars.compile(
                        SOURCE.formatted(
                                "@Exposed public static boolean any(Read cx, long id) { return cx.call(Items::has, id)"
                                        + " || cx.ask(Items::has, id).get() || cx.askEach(Items::has, java.util.List.of(id)).get().getFirst(); }")),
                1);

        assertThat(stage.update(0, "items.load", "{'first':0,'count':100}").message())
                .contains("could never be found");
    }

    @Test
    void aRowThatSomeCodeMayFindIsPutAsBefore() {
        for (String finder : List.of(
                "@Exposed public static int all(Read cx, int most) { return cx.scan(NAMES, null, null, most).size(); }",
                "@Exposed public static boolean here(Read cx, long id) { return cx.get(NAMES, id).isPresent(); }",
                "@Exposed public static boolean other(Read cx, Query query) { return cx.get(NAMES, query.other()).isPresent(); }",
                "@Exposed public static boolean next(Read cx, @ShardKey long id) { id++; return cx.get(NAMES, id).isPresent(); }",
                "@Exposed public static boolean beside(Read cx, Query query) { return has(cx, query.other()); }",
                "@Exposed public static boolean any(Read cx, long id) { return cx.askAll(Items::has, id).get().contains(true); }",
                "@Exposed public static boolean first(Read cx, long id) { return cx.askShard(0, Items::has, id).get(); }",
                "@Exposed public static boolean kept(Read cx, long id) { ReadMethod<Long, Boolean> has = Items::has;"
                        + " return cx.askAll(has, id).get().contains(true); }",
                "public static void check(Update cx, @ShardKey long id) { cx.get(NAMES, id).orElseThrow(); }"
                        + " @Exposed public static void start(Update cx, long id) { cx.sendToShard(0, Items::check, id); }",
                "@Exposed public static boolean passed(Read cx, long id) { return in(cx, NAMES, id); }"
                        + " private static boolean in(Read cx, Table<Long, String> table, long id) { return cx.get(table, id).isPresent(); }")) {
            var stage = new Stage(TestJars.compile(SOURCE.formatted(finder)), 1);

            assertThat(stage.update(0, "items.load", "{'first':0,'count':100}").code())
                    .as(finder)
                    .isEqualTo("ok");
        }
    }
}
