package dev.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class BulkLoadTest {
    private final Queue<CallException> toReads = new ArrayDeque<>();
    private final Queue<CallException> toUpdates = new ArrayDeque<>();
    private final List<Long> readDeadlines = new CopyOnWriteArrayList<>();
    private final Set<Thread> senders = ConcurrentHashMap.newKeySet();
    private final List<String> updates = new CopyOnWriteArrayList<>();

    private final BulkLoad load = new BulkLoad(
            "books",
            (_, options) -> {
                readDeadlines.add(options.deadline().toSeconds());
                throw toReads.remove();
            },
            (shard, rows) -> {
                senders.add(Thread.currentThread());
                updates.add(
                        shard + " " + rows.stream().map(row -> row.rawValue()).toList());
                if (!toUpdates.isEmpty()) {
                    throw toUpdates.remove();
                }
            });

    @Test
    void rowsThatAShardDisownsAreSortedAnew() {
        toReads.addAll(List.of(shards(Code.NOT_FOUND, "0,0,0"), shards(Code.NOT_FOUND, "2,0,2")));
        toUpdates.add(shards(Code.NOT_FOUND, ""));

        assertThat(load.run(List.of(1, 2, 3).iterator())).isEqualTo(3);
        assertThat(updates).containsExactlyInAnyOrder("books-0 [1, 2, 3]", "books-0 [2]", "books-2 [1, 3]");
    }

    @Test
    void aBatchThatIsOverBudgetGoesInHalvesAndInOrder() {
        toReads.add(shards(Code.NOT_FOUND, ""));
        toUpdates.addAll(List.of(shards(Code.OVER_BUDGET, ""), shards(Code.OVER_BUDGET, "")));

        assertThat(load.run(List.of(1, 2, 3, 4).iterator())).isEqualTo(4);
        assertThat(updates)
                .containsExactly("books [1, 2, 3, 4]", "books [1, 2]", "books [1]", "books [2]", "books [3, 4]");
    }

    @Test
    void aRowThatIsOverBudgetByItselfEndsTheLoad() {
        toReads.add(shards(Code.NOT_FOUND, ""));
        toUpdates.addAll(List.of(shards(Code.OVER_BUDGET, ""), shards(Code.OVER_BUDGET, "")));

        assertThatThrownBy(() -> load.run(List.of(1, 2).iterator())).hasMessageStartingWith("over_budget: row 0: ");
        assertThat(updates).hasSize(2);
    }

    @Test
    void aBadRowIsNamedByItsPlaceInTheWholeLoad() {
        toReads.addAll(List.of(
                shards(Code.NOT_FOUND, ""),
                new CallException(Code.BAD_REQUEST, "books: [7].copies: expected [7]", null, null)));

        assertThatThrownBy(() -> load.run(Collections.nCopies(2_010, 1).iterator()))
                .hasMessage("bad_request: books: [2007].copies: expected [7]");
    }

    @Test
    void aServiceWithNoShardsTakesThemAll() {
        toReads.add(shards(Code.NOT_FOUND, ""));

        load.run(List.of(1, 2).iterator());

        assertThat(updates).containsExactly("books [1, 2]");
    }

    @Test
    void neitherAConstructorsErrorNorAShortListIsTakenForTheShards() {
        toReads.addAll(List.of(shards(Code.BAD_REQUEST, "0,0"), shards(Code.NOT_FOUND, "0")));

        assertThatThrownBy(() -> load.run(List.of(1, 2).iterator())).isInstanceOf(CallException.class);
        assertThatThrownBy(() -> load.run(List.of(1, 2).iterator())).hasMessageContaining("1 shards for 2 rows");
        assertThat(updates).isEmpty();
    }

    @Test
    void whatMayHaveBeenStoredIsNotSentAgain() {
        toReads.add(shards(Code.NOT_FOUND, "0"));
        toUpdates.add(shards(Code.OUTCOME_UNKNOWN, "1"));

        assertThatThrownBy(() -> load.run(List.of(1).iterator())).hasMessageStartingWith("outcome_unknown");
        assertThat(updates).hasSize(1);
    }

    @Test
    void aBatchWhoseReadCameTooLateIsReadAgainWithMoreTimeAndSentAShardAtATime() {
        toReads.addAll(List.of(shards(Code.DEADLINE, ""), shards(Code.NOT_FOUND, "0,1")));

        load.run(List.of("x".repeat(200_000), "y".repeat(200_000)).iterator());

        assertThat(readDeadlines).containsExactly(10L, 160L);
        assertThat(updates).hasSize(2);
        assertThat(senders).hasSize(1);
    }

    private static CallException shards(Code code, String list) {
        return new CallException(code, "the shards of its rows are [" + list + "]", null, null);
    }
}
