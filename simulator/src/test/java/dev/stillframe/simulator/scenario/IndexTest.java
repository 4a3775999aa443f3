package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.library.Books;
import dev.stillframe.simulator.library.Edition;
import dev.stillframe.simulator.run.Editions;
import dev.stillframe.simulator.run.Librarians;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Indexes through deployments, fills and changes of shape, on two groups. */
class IndexTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Stage stage = new Stage(Editions.jarOf(Edition.FIRST), 2);
    private final SimulatedCluster cluster = stage.cluster;

    /** Where comparisons begin. One read cannot take 10,000 rows from an index. */
    private int firstKey;

    @Test
    void anAddedIndexIsRefusedUntilItIsWholeThoughALeaderDiesAndAShardMoves() {
        deploy(Edition.RENAMED);
        change(6_000, id -> new Books.Change(id, 1 + id % 7, 1 + id, false));
        deploy(Edition.FIRST);

        assertThat(compare(false).message()).contains("books.books#by_shelf is still being filled");
        assertThat(stage.warnings())
                .anyMatch(warning -> warning.matches(".*by_shelf.*entered \\d+ of about \\d+ rows.*"));
        Machine leader = cluster.awaitLeader(1);
        leader.kill();
        stage.runFor(100);
        stage.administer(0, 0, new Command.MoveShard("books-0", 1)).body();
        leader.start();

        cluster.await(
                "the move",
                () -> cluster.machine(0).replica().status().services().get("books-0") == 1);
        assertExact(6_000, 6_000);
    }

    @Test
    void anIndexThatReturnsHasNothingOfItsLastTime() {
        change(40_000, id -> new Books.Change(id, 1, 0, false));
        change(40, id -> new Books.Change(id, 7, 0, false));
        deploy(Edition.RENAMED);
        IntStream.range(0, 12)
                .mapToObj(id ->
                        stage.startUpdate(0, "books.write", JSON.valueToTree(new Books.Change(id, 2, 0, false)), null))
                .toList()
                .forEach(write -> stage.await(write).body());
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("deleting the removed index"));
        deploy(Edition.FIRST);

        List<String> atFirst = stage.warnings();
        firstKey = 2;
        assertExact(40_000, 0);
        assertThat(atFirst).anyMatch(warning -> warning.contains("earlier entries"));
    }

    @Test
    void aFunctionMayChangeOnlyWhileItGivesEachStoredRowTheSameKey() {
        change(20, id -> new Books.Change(id, 1, 0, false));
        deploy(Edition.ALTERED);
        assertThat(compare(false).code()).isEqualTo("ok");
        write(3, Books.RARE_SHELF, 0).body();

        assertThat(cluster.tryDeploy(0, Editions.jarOf(Edition.FIRST), 1))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.message()).contains("by_shelf", "a new name"));
        assertExact(20, 0);
        deploy(Edition.RENAMED);
        deploy(Edition.FIRST);
        assertExact(20, 0);
    }

    @Test
    void aGroupThatAwaitsAnotherFunctionStoresNoRowOnWhichTheyDiffer() {
        stage.upgradeAllBut(1, Editions.jarOf(Edition.ALTERED));
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();

        List<String> codes = IntStream.range(0, 12)
                .mapToObj(id -> write(id, Books.RARE_SHELF, 0).code())
                .toList();
        assertThat(codes).containsOnly("ok", "unavailable");
        deploy(Edition.ALTERED);
        assertExact((int) codes.stream().filter("ok"::equals).count(), 0);
    }

    @Test
    void aDeploymentThatOutlastsItsFenceEndsByAnotherName() {
        stage.upgradeAllBut(1, Editions.jarOf(Edition.ALTERED));
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        stage.runFor(70_000);
        IntStream.range(0, 12).forEach(id -> write(id, Books.RARE_SHELF, 0).body());

        assertExact(12, 0);
        for (Edition edition : List.of(Edition.ALTERED, Edition.FIRST)) {
            assertThat(cluster.tryDeploy(0, Editions.jarOf(edition), 1))
                    .isInstanceOfSatisfying(
                            Failure.class,
                            failure -> assertThat(failure.message()).contains("a new name"));
        }
        deploy(Edition.RENAMED);
        assertExact(12, 0);
    }

    @Test
    void duplicatesAndRowsThatTheFunctionFailsOnHoldAFillUpUntilTheyAreChanged() {
        deploy(Edition.RENAMED);
        change(20, id -> new Books.Change(id, id == 5 ? Books.BROKEN_SHELF : 1, 1 + id % 19, false));
        deploy(Edition.FIRST);
        stage.runFor(3_000);

        assertThat(List.of(compare(false).code(), compare(true).code())).containsOnly("unavailable");
        assertThat(stage.warnings())
                .anyMatch(warning -> warning.contains("fails on the row 5"))
                .anyMatch(warning -> warning.contains("shares the key 1 with another"));
        for (int shards : List.of(8, 2)) {
            reshard(shards);
            assertThat(List.of(compare(false).code(), compare(true).code())).containsOnly("unavailable");
        }
        write(5, 2, 6).body();
        write(19, 1, 0).body();
        assertExact(20, 19);
    }

    @Test
    void ofManyWhoRaceForAKeyOneGetsIt() {
        assertThat(write(1, 1, 7).message()).contains("by_code", "must be marked @Atomic");
        List<Stage.Reply> claims = IntStream.range(0, 12)
                .mapToObj(id -> stage.startUpdate(
                        id % 6, "books.change", changes(id, id + 1, _ -> new Books.Change(id, 1, 7, false)), null))
                .toList();

        assertThat(claims)
                .map(claim -> stage.await(claim).outcome())
                .containsOnly("0", "1")
                .containsOnlyOnce("0");
        assertExact(1, 1);
    }

    @Test
    void entriesFollowTheirRowsThroughASplitAndAMerge() {
        change(200, id -> new Books.Change(id, 1 + id % 7, 1 + id, false));
        for (int shards : List.of(8, 2)) {
            reshard(shards);
            change(100, id -> new Books.Change(id, shards, 1 + id, false));
            assertExact(200, 200);
        }
    }

    @Test
    void anExpiredRowLeavesItsIndexesAndFreesItsKey() {
        change(20, id -> new Books.Change(id, 1, 1 + id, id < 15));
        stage.runFor(3_000);

        assertThat(stage.count(Counter.ROWS_EXPIRED)).isEqualTo(15);
        change(1, _ -> new Books.Change(100, 0, 1, false));
        assertExact(5, 6);
    }

    @Test
    void aFillGoesOnThroughAMerge() {
        deploy(Edition.RENAMED);
        change(6_000, id -> new Books.Change(id, id % 1_500 == 700 ? Books.BROKEN_SHELF : 1, 1 + id, false));
        deploy(Edition.FIRST);
        stage.runFor(3_000);
        reshard(2);

        IntStream.range(0, 4).forEach(i -> write(700 + 1_500 * i, 2, 0).body());
        assertExact(6_000, 5_996);
    }

    /** Each shard's fill stops at another row. */
    @Test
    void aMergedShardGoesOnFromTheHindmostFill() {
        deploy(Edition.RENAMED);
        change(6_000, id -> new Books.Change(id, id % 500 == 250 ? Books.BROKEN_SHELF : 1, 0, false));
        deploy(Edition.FIRST);
        stage.runFor(3_000);

        reshard(2);

        IntStream.range(0, 12).forEach(i -> write(250 + 500 * i, 2, 0).body());
        assertExact(6_000, 0);
    }

    /** The book stays borrowed from one update to the next, while its entries go back. */
    @Test
    void aLenderMendsItsEntriesWhenItsBorrowerLosesItsMajority() {
        int desk = bookIn(0);
        int book = bookIn(1);
        write(book, 1, 0).body();
        cluster.machine(2).kill();
        stage.runFor(2_000);
        for (int i = 0; i < 100; i++) {
            var change = new Books.Change(book, 20 + i, 0, false);
            stage.startUpdate(0, "books.change", changes(desk, desk + 1, _ -> change), null);
            stage.runFor(1);
        }
        cluster.group(0).stream().filter(Machine::isUp).forEach(Machine::kill);
        stage.forceElectionOn(2);

        assertExact(1, 0);
    }

    @Test
    void aSecondHolderThatAForcedElectionBringsBackIsNamed() {
        int first = bookIn(1);
        int second = bookIn(0);
        change(1, _ -> new Books.Change(first, 1, 7, false));
        stage.runFor(1_000);
        cluster.machine(5).kill();
        stage.runFor(2_000);
        write(first, 1, 0).body();
        change(1, _ -> new Books.Change(second, 1, 7, false));
        cluster.group(1).stream().filter(Machine::isUp).forEach(Machine::kill);
        stage.forceElectionOn(5);

        assertThat(compare(true).code()).isEqualTo("unavailable");
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("the row " + first + " shares the key 7"));
        write(first, 1, 0).body();
        assertExact(2, 1);
    }

    private int bookIn(int group) {
        return IntStream.range(0, 100)
                .filter(id -> write(id, -1, 0).body().path("heights").has("g" + group))
                .findFirst()
                .orElseThrow();
    }

    private void reshard(int shards) {
        stage.administer(0, 0, new Command.ReshardService("books", shards)).body();
        cluster.await(
                "the resharding",
                () -> cluster.machine(0).replica().status().services().size() == shards);
        stage.runFor(2_000);
    }

    private void assertExact(int shelved, int coded) {
        stage.runFor(100);
        cluster.await(
                "the fills",
                () -> stage.warnings().stream()
                        .noneMatch(warning -> warning.contains("ing the ") && warning.contains(" index ")));
        cluster.awaitReady();
        stage.runFor(2_000);
        for (boolean byCode : List.of(false, true)) {
            Books.Comparison seen = JSON.convertValue(compare(byCode).result(), Books.Comparison.class);
            assertThat(Librarians.faultOf(query(byCode), seen)).isNull();
            assertThat(seen.all()).hasSize(byCode ? coded : shelved);
        }
        stage.assertUnharmed();
    }

    private void deploy(Edition edition) {
        assertThat(cluster.tryDeploy(0, Editions.jarOf(edition), 1)).isNotInstanceOf(Failure.class);
    }

    private void change(int count, IntFunction<Books.Change> change) {
        for (int from = 0; from < count; from += 1_000) {
            assertThat(stage.update(0, "books.change", changes(from, Math.min(count, from + 1_000), change))
                            .outcome())
                    .isEqualTo("0");
        }
    }

    private static Object changes(int from, int to, IntFunction<Books.Change> change) {
        return JSON.valueToTree(new Books.Changes(
                from, IntStream.range(from, to).mapToObj(change).toList()));
    }

    private Stage.Reply write(int id, int shelf, int code) {
        return stage.update(0, "books.write", JSON.valueToTree(new Books.Change(id, shelf, code, false)));
    }

    private Stage.Reply compare(boolean byCode) {
        return stage.read(0, "books.compare", JSON.valueToTree(query(byCode)), Consistency.FRESH, false);
    }

    private Books.Query query(boolean byCode) {
        return new Books.Query(0, byCode, firstKey, Integer.MAX_VALUE, false, 1_500);
    }
}
