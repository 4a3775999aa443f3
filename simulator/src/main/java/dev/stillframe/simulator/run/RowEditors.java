package dev.stillframe.simulator.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.RowChange;
import dev.stillframe.core.app.RowMethods;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.library.Books;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Admins who use the {@link RowMethods} of {@link Books}, beside the {@link Librarians}. They change the librarians' books, whose indexes
 * those compare. They also page through some books of their own, and race to replace one field of the first few. No two may replace the
 * same value, none that was replaced may return, and the other fields must stay.
 */
final class RowEditors {
    private static final int EDITORS = 3;
    private static final int FIRST_OWN = 1_000;
    private static final int OWN = 12;
    private static final int CONTESTED = 2;
    private static final int SHELF = 1;

    /** So late that no book expires. */
    private static final Instant FIRST_DATE = Instant.parse("9000-01-01T00:00:00Z");

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Dice dice;
    private final Consumer<String> broke;
    private final int books;
    private final int codes;
    private final Set<String> replaced = new HashSet<>();
    private int updates;
    private int busy;
    private boolean stopped;

    RowEditors(SimulatedCluster cluster, Coverage coverage, Dice dice, Consumer<String> broke, int books, int codes) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.dice = dice;
        this.broke = broke;
        this.books = books;
        this.codes = codes;
    }

    void addBooks() {
        for (int id = FIRST_OWN; id < FIRST_OWN + OWN; id++) {
            Map<String, Object> book = Map.of("shelf", SHELF, "code", 0, "lent", newDate());
            var _ = JsonCalls.answerTo(cluster, this::anyNode, change(Map.of("key", id, "value", book)));
        }
    }

    void start() {
        busy = EDITORS;
        IntStream.range(0, EDITORS).forEach(_ -> next());
    }

    void stop() {
        stopped = true;
    }

    void audit() {
        cluster.await("the admins' last calls", () -> busy == 0);
        Request all = rows(Map.of("start", FIRST_OWN), Consistency.FRESH);
        JsonNode rows =
                resultOf(JsonCalls.answerTo(cluster, this::anyNode, all)).path("rows");
        for (JsonNode row : rows) {
            if (replaced.contains(row.at("/value/lent").asText())
                    || row.at("/value/shelf").asInt() != SHELF) {
                broke.accept("an admin's change was lost, or wrote another field: " + row);
            }
        }
        if (rows.size() != OWN) {
            broke.accept("the admins' books are " + rows);
        }
    }

    private void next() {
        if (stopped) {
            busy--;
        } else {
            cluster.timeline()
                    .after(
                            dice.duration(10, 300),
                            dice.pick(List.<Runnable>of(this::race, this::race, this::meddle, this::browse)));
        }
    }

    private void race() {
        int id = FIRST_OWN + dice.between(0, CONTESTED - 1);
        submit(rows(Map.of("key", id), Consistency.FRESH), page -> {
            String was = page.at("/rows/0/value/lent").asText();
            Request change = change(Map.of("key", id, "field", "lent", "was", was, "value", newDate()));
            cluster.timeline()
                    .after(
                            dice.duration(1, 200),
                            () -> submit(change, outcome -> {
                                coverage.add("rows_changed_by_admins", 1);
                                if (!outcome.asText().equals(RowChange.CHANGED) || !replaced.add(was)) {
                                    broke.accept("book " + id + " was " + outcome + " from " + was
                                            + ", which it did not have");
                                }
                                next();
                            }));
        });
    }

    private void meddle() {
        Map<String, Object> change = new HashMap<>(Map.of("key", dice.between(0, books - 1), "force", true));
        change.putAll(dice.pick(List.of(
                Map.of("delete", true),
                Map.of("field", "code", "value", dice.between(0, codes)),
                Map.of("field", "shelf", "value", dice.between(0, Books.RARE_SHELF - 1)),
                Map.of("value", Map.of("shelf", SHELF, "code", dice.between(0, codes))))));
        submit(
                dice.chance(0.2)
                        ? JsonCalls.read("books", "books" + RowMethods.CHECK, List.of(change), Consistency.FRAME)
                        : change(change),
                _ -> next());
    }

    private void browse() {
        int start = FIRST_OWN + dice.between(0, OWN / 2);
        int end = start + dice.between(0, OWN);
        boolean backward = dice.chance(0.5);
        List<Integer> wanted =
                IntStream.range(start, Math.min(end, FIRST_OWN + OWN)).boxed().toList();
        page(
                new HashMap<>(
                        Map.of("start", start, "end", end, "backward", backward, "limit", dice.oneOf(1, 3, 7, 20))),
                backward ? wanted.reversed() : wanted,
                new ArrayList<>());
    }

    private void page(Map<String, Object> query, List<Integer> wanted, List<Integer> seen) {
        submit(rows(query, Consistency.FRESH), page -> {
            page.path("rows").forEach(row -> seen.add(row.path("key").asInt()));
            if (page.hasNonNull("next") && seen.size() <= wanted.size()) {
                query.put("after", page.path("next").asText());
                page(query, wanted, seen);
                return;
            }
            coverage.add("ranges_browsed_by_admins", 1);
            if (!seen.equals(wanted)) {
                broke.accept("the pages of a range had the books " + seen + ", and not " + wanted);
            }
            next();
        });
    }

    private void submit(Request request, Consumer<JsonNode> answered) {
        cluster.submit(anyNode(), request, response -> {
            if (response instanceof Failure failure) {
                if (!JsonCalls.mayPass(failure)
                        && !List.of(RowChange.DIFFERS, "key_taken").contains(failure.rejectionCode())) {
                    broke.accept(request.method() + " got " + failure);
                }
                next();
            } else {
                answered.accept(resultOf((Answer) response));
            }
        });
    }

    private Request change(Map<String, Object> change) {
        return Request.update("books", "books" + RowMethods.CHANGE, JsonCalls.bytesOf(change), "row " + ++updates);
    }

    private static Request rows(Map<String, Object> query, Consistency consistency) {
        return JsonCalls.read("books", "books" + RowMethods.ROWS, query, consistency);
    }

    private static JsonNode resultOf(Answer answer) {
        return JsonCalls.resultOf(answer, JsonNode.class);
    }

    private String newDate() {
        return FIRST_DATE.plusSeconds(++updates).toString();
    }

    private int anyNode() {
        return dice.pick(cluster.machines()).node();
    }
}
