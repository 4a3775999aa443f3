package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Equipment;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.SortingKeys;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** g1 loses a deployment together with the steps around it. It must rejoin, with every row from before the lost time. */
class LostDeploymentTest {
    private static final String SOURCE = """
            @Application(name = "demo", services = {%s}) class Demo {}
            @Service(name = "other") class Other { @Exposed public static int ping(Read cx) { return 1; } }
            @Service(name = "kv", shards = 2) class Kv {
                @Exposed public static int ping(Read cx, @ShardKey int key) { return key; }
                %s
            }
            """;
    private static final String TABLE = """
            static final Table<Integer, Integer> NAME = Table.of("NAME", Integer.class, Integer.class).%s();
            @Exposed public static void put_NAME(Update cx, @ShardKey int key) { cx.put(NAME, key, key); }
            @Exposed public static void delete_NAME(Update cx, @ShardKey int key) { cx.delete(NAME, key); }
            @Exposed public static void stray_NAME(Update cx, @ShardKey int key) { cx.put(NAME, key + 101, key); }
            @Exposed public static void tidy_NAME(Update cx, @ShardKey int key) { cx.delete(NAME, key + 101); }
            @Exposed public static int get_NAME(Read cx, @ShardKey int key) { return cx.get(NAME, key).orElse(-1); }
            """;
    private static final byte[] BARE = jar("");
    private static final byte[] KEYED = jar(keyed("a"));
    private static final byte[] OWN = jar(own("a"));
    private static final int KEYS = 16;

    private final Stage stage =
            new Stage(TestJars.compile(SOURCE.formatted("Other.class", "")), 2).consentingToLosses();

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aTableThatWasRemovedAfterAReshardingCanReturn(int shards) {
        begin(BARE, KEYED);
        moveAllToG1();
        lose(() -> {
            reshard(shards);
            deploy(BARE);
        });

        rejoinWith(BARE);

        deploy(KEYED);
        assertWhole("a");
    }

    @Test
    void rowsAreSortedAsTheyWereThenThoughTheirTableIsNowEachShardsOwn() {
        begin(KEYED);
        lose(() -> {
            reshard(4);
            deploy(OWN);
        });

        rejoinWith(OWN);

        assertThat(stage.warnings()).isEmpty();
        assertWhole("a");
    }

    @Test
    void soTheyAreIfOnlyALostVersionDeclaredTheirShardKey() {
        begin(OWN);
        lose(() -> {
            deploy(KEYED);
            reshard(4);
            deploy(OWN);
        });

        stage.cluster.awaitReady();

        assertWhole("a");
    }

    @Test
    void orIfTheyGotAnotherShardKeyWhileTheyLayInOneShard() {
        String pairs = """
                record Pair(int left, int right) {}
                static final Table<Pair, Integer> A = Table.of("a", Pair.class, Integer.class).shardedBy("FIELD");
                @Exposed public static void put_a(Update cx, @ShardKey int key) { cx.put(A, new Pair(KEY), 0); }
                @Exposed public static int get_a(Read cx, @ShardKey int key) { return cx.get(A, new Pair(KEY)).isPresent() ? key : -1; }
                """;
        byte[] byRight = jar(pairs.replace("FIELD", "right").replace("(KEY)", "(15 - key, key)"));
        begin(jar(pairs.replace("FIELD", "left").replace("(KEY)", "(key, 15 - key)")));
        moveAllToG1();
        lose(() -> {
            reshard(1);
            deploy(byRight);
            reshard(4);
        });

        rejoinWith(byRight);

        assertWhole("a");
    }

    @Test
    void aNewGroupIsGivenThoseKeys() {
        begin(KEYED);
        reshard(4);
        Draft given = Snapshot.EMPTY.edit();

        Equipment.sharedRows(stage.cluster.awaitLeader(0).replica().tip().state())
                .forEach(row -> given.put(row.key(), row.value()));

        assertThat(SortingKeys.all(given)).map(SortingKeys::service).containsExactly("kv");
    }

    @Test
    void aTableThatReturnedOnlyInTheLostTimeIsAskedFor() {
        begin(BARE, KEYED);
        deploy(BARE);
        lose(() -> {
            deploy(KEYED);
            reshard(4);
            deploy(BARE);
        });
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("a version that has kv.a"));

        rejoinWith(KEYED);

        assertWhole("a");
    }

    @Test
    void aRemovedServicesReshardingNeedsNoJarThatAStoppedGroupRefuses() {
        byte[] without = TestJars.compile(SOURCE.formatted("Other.class", keyed("unused")));
        begin(without, KEYED);
        lose(() -> {
            reshard(4);
            deploy(without);
            stage.administer(0, 0, new Command.Stop()).body();
        });

        rejoinWith(without);

        assertThat(stage.administer(0, 1, new Command.Stop()).code()).isEqualTo("ok");
    }

    @Test
    void theRowsThatWereDeletedForATablesRemovalAreKeptForItsReturn() {
        begin(KEYED);
        moveAllToG1();
        lose(() -> {
            forEachKey("delete_a");
            deploy(BARE);
        });

        assertThat(refusalOf(jar("static final int UNTRIED = 1;"))).contains("kv.a: was removed, but has rows");
        rejoinWith(BARE);

        assertThat(stage.warnings()).singleElement().asString().contains("keeps rows of the removed table kv.a");

        deploy(KEYED);
        assertWhole("a");
    }

    @Test
    void twoLostDeploymentsAreNotTakenForARename() {
        byte[] other = jar(keyed("b"));
        begin(KEYED);
        lose(() -> {
            forEachKey("delete_a");
            deploy(BARE);
            deploy(other);
        });

        rejoinWith(other);

        forEachKey("put_b");
        assertWhole("b");
    }

    @Test
    void rowsInTheWrongShardDoNotStopTheDeclarationThatTheyWereDeletedFor() {
        begin(OWN);
        moveAllToG1();
        forEachKey("stray_a");
        lose(() -> {
            forEachKey("tidy_a");
            deploy(KEYED);
        });

        assertThat(refusalOf(jar(keyed("a") + keyed("b")))).contains("belongs in");
        rejoinWith(KEYED);

        assertThat(stage.warnings()).singleElement().asString().contains("had deleted may be back in kv.a.");
        assertWhole("a");
    }

    @Test
    void aJarThatCannotReadTheRowsThatAreBackIsRefusedWithTheWayOut() {
        String notes = keyed("a") + """
                record Note(int n) { Note { if (n < %d) throw new IllegalArgumentException(); } }
                static final Table<Integer, Note> NOTES = Table.of("notes", Integer.class, Note.class).shardedByKey();
                @Exposed public static void raise(Update cx, @ShardKey int key) {
                    cx.put(NOTES, key, new Note(cx.get(NOTES, key).map(Note::n).orElse(-2) + 1));
                }
                """;
        byte[] lax = jar(notes.formatted(-1));
        byte[] strict = jar(notes.formatted(0));
        begin(lax);
        forEachKey("raise");
        lose(() -> {
            forEachKey("raise");
            deploy(strict);
        });

        assertThat(refusalOf(strict))
                .contains("roll back", Release.versionOf(lax).substring(0, 12));
        rejoinWith(lax);

        forEachKey("raise");
        deploy(strict);
        assertWhole("a");
    }

    private void begin(byte[]... jars) {
        List.of(jars).forEach(this::deploy);
        forEachKey("put_a");
    }

    private void moveAllToG1() {
        stage.administer(0, 0, new Command.MoveShard("kv-1", 1)).body();
        stage.runFor(2_000);
    }

    private void reshard(int shards) {
        stage.reshard(1, "kv", shards);
    }

    private void lose(Runnable work) {
        stage.runFor(1_500);
        stage.cluster.machine(3).kill();
        stage.runFor(1_500);
        work.run();
        stage.runFor(1_500);
        for (Machine lost : List.of(stage.cluster.machine(4), stage.cluster.machine(5))) {
            lost.kill();
            lost.drive().insert(new MemoryDisk());
        }
        stage.cluster.group(1).forEach(Machine::start);
        stage.runFor(8_000);
    }

    private void rejoinWith(byte[] jar) {
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("`stillframe deploy`"));
        deploy(jar);
        stage.cluster.awaitReady();
        stage.runFor(1_000);
    }

    private void deploy(byte[] jar) {
        assertThat(stage.cluster.tryDeploy(0, jar, 1)).isInstanceOf(Answer.class);
        stage.runFor(500);
    }

    private String refusalOf(byte[] jar) {
        return ((Failure) stage.cluster.tryDeploy(0, jar, 1)).message();
    }

    private void forEachKey(String method) {
        IntStream.range(0, KEYS)
                .forEach(key -> stage.update(0, "kv." + method, key).body());
    }

    private void assertWhole(String table) {
        for (int key = 0; key < KEYS; key++) {
            assertThat(stage.read(0, "kv.get_" + table, key, Consistency.FRESH, false)
                            .outcome())
                    .isEqualTo(String.valueOf(key));
        }
    }

    private static String keyed(String table) {
        return TABLE.formatted("shardedByKey").replace("NAME", table);
    }

    private static String own(String table) {
        return TABLE.formatted("perShard").replace("NAME", table);
    }

    private static byte[] jar(String members) {
        return TestJars.compile(SOURCE.formatted("Other.class, Kv.class", members));
    }
}
