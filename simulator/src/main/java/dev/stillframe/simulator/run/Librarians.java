package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.history.Json;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.library.Books;
import dev.stillframe.simulator.library.Edition;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Clients of {@link Books}, who change and compare its indexes with its table. Meanwhile its books expire, its editions replace each other,
 * and its shards are moved, split, merged and backed up.
 */
public final class Librarians implements Visitors {
    private static final int CLIENTS = 8;
    private static final int KEYS = 16;
    private static final int MOST_CALLS = 1_000;

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Dice dice;
    private final Consumer<Violation> violations;
    private final ShardShuffler shuffler;
    private final RowEditors editors;
    private final int books;
    private final long gapMicros;
    private final double rareChance;

    private int updates;
    private int busy;
    private boolean stopped;

    Librarians(SimulatedCluster cluster, Coverage coverage, Dice dice, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.dice = dice;
        this.violations = violations;
        this.books = dice.oneOf(8, 30, 80);
        this.gapMicros = dice.duration(10, 200);
        this.rareChance = dice.oneOf(0, 1, 10) / 100.0;
        this.shuffler = new ShardShuffler(cluster, "books", 4, coverage, dice.split(), dice.duration(200, 2_000));
        this.editors = new RowEditors(cluster, coverage, dice.split(), this::broke, books, KEYS);
    }

    /** One whose reads may make enough calls for a comparison. */
    static Plan drawPlan(Dice dice) {
        Plan drawn = Dealers.drawPlan(dice);
        return drawn.limits().get(Limit.SUB_READS) >= MOST_CALLS ? drawn : drawPlan(dice);
    }

    /** How an index differs from its table, or null if it is exact. */
    public static @Nullable String faultOf(Books.Query query, Books.Comparison seen) {
        List<Books.Listed> wanted = seen.all().stream()
                .filter(book -> book.key() >= query.from() && book.key() < query.to())
                .sorted(Comparator.comparingInt(Books.Listed::key).thenComparingInt(Books.Listed::id))
                .map(book -> new Books.Listed(book.id(), book.shelf(), book.code(), 0))
                .toList();
        if (!seen.indexed().equals(query.backward() ? wanted.reversed() : wanted)) {
            return query + " gave " + seen.indexed() + ", but the table had " + wanted;
        }
        long keys = seen.all().stream().map(Books.Listed::key).distinct().count();
        return seen.unique() && keys < seen.all().size() ? "a unique index was whole with " + seen.all() : null;
    }

    @Override
    public void deploy() {
        cluster.deploy(Editions.jarOf(Edition.FIRST), 1);
        editors.addBooks();
    }

    @Override
    public void start(Operator operator) {
        editors.start();
        busy = CLIENTS;
        IntStream.range(0, CLIENTS).forEach(_ -> next());
        if (dice.chance(0.5)) {
            shuffler.start(operator);
        }
        if (dice.chance(0.6)) {
            busy++;
            deployLater();
        }
    }

    @Override
    public void stop() {
        stopped = true;
        editors.stop();
        shuffler.stop();
    }

    @Override
    public void audit(List<SimulatedBackup> backups) {
        cluster.await("the librarians' last calls", () -> busy == 0);
        editors.audit();
        census(cluster);
        shuffler.awaitEnd();
        if (!backups.isEmpty()) {
            SimulatedCluster restored =
                    dice.pick(backups).restore(1, dice.random().nextLong());
            // The backup may be from the middle of a deployment.
            if (restored.machines().stream()
                            .map(each -> each.replica().status().applications().get("library"))
                            .distinct()
                            .count()
                    > 1) {
                restored.deploy(Editions.jarOf(Edition.RENAMED), 1);
            }
            census(restored);
        }
    }

    @Override
    public void callInPeace() {
        for (Request request : List.of(
                update("change", new Books.Changes(dice.between(0, books), List.of(drawChange()))),
                JsonCalls.read("books", "compare", wholeIndex(dice.chance(0.5)), Consistency.FRESH))) {
            if (cluster.call(dice.pick(cluster.machines()).node(), request) instanceof Failure failure) {
                violations.accept(new Violation(Rule.CALM_GROUPS_SERVE, request.method() + " got " + failure));
            }
        }
    }

    /** Every fill ends, that of a unique index once no two books have one code. */
    private void census(SimulatedCluster settled) {
        census(settled, false);
        Set<Integer> codes = new HashSet<>();
        Answer coded = answerTo(settled, JsonCalls.read("books", "with_codes", 0, Consistency.FRESH));
        for (Books.Listed book : JsonCalls.resultOf(coded, Books.Listed[].class)) {
            if (!codes.add(book.code())) {
                byte[] removal = JsonCalls.bytesOf(new Books.Change(book.id(), -1, 0, false));
                var _ = answerTo(settled, Request.update("books", "write", removal, "last " + book.id()));
            }
        }
        census(settled, true);
    }

    private void census(SimulatedCluster settled, boolean byCode) {
        Books.Query query = wholeIndex(byCode);
        judge(query, answerTo(settled, JsonCalls.read("books", "compare", query, Consistency.FRESH)));
    }

    private Books.Query wholeIndex(boolean byCode) {
        return new Books.Query(0, byCode, 0, KEYS + 1, false, books);
    }

    private Answer answerTo(SimulatedCluster settled, Request request) {
        return JsonCalls.answerTo(settled, () -> dice.pick(settled.machines()).node(), request);
    }

    private void next() {
        if (stopped) {
            busy--;
        } else {
            cluster.timeline()
                    .after(
                            (long) (dice.random().nextDouble(2) * gapMicros),
                            dice.chance(0.4) ? this::compare : this::change);
        }
    }

    private void change() {
        List<Books.Change> changes =
                Stream.generate(this::drawChange).limit(dice.between(1, 3)).toList();
        Request request = dice.chance(0.5)
                ? update("shelve", changes.getFirst())
                : update("change", new Books.Changes(dice.between(0, books), changes));
        submit(
                request,
                answer -> coverage.add(
                        "codes_taken", Json.parse(answer.json()).path("result").asInt()));
    }

    private Books.Change drawChange() {
        int shelf = dice.chance(rareChance) ? Books.RARE_SHELF : dice.between(-1, Books.RARE_SHELF - 2);
        return new Books.Change(
                dice.between(0, books - 1), shelf, dice.chance(0.4) ? 0 : dice.between(1, KEYS), dice.chance(0.2));
    }

    private void compare() {
        int from = dice.chance(0.5) ? 0 : dice.between(0, KEYS / 2);
        var query = new Books.Query(
                dice.between(0, books),
                dice.chance(0.5),
                from,
                from + dice.oneOf(1, 3, KEYS + 1, KEYS + 1),
                dice.chance(0.5),
                dice.oneOf(2, 7, 20, 100));
        Request request = dice.chance(0.85)
                ? JsonCalls.read("books", "compare", query, Consistency.FRAME)
                : update(dice.chance(0.5) ? "compare_plainly" : "compare_atomically", query);
        submit(request, answer -> judge(query, answer));
    }

    private Request update(String method, Object argument) {
        return Request.update("books", method, JsonCalls.bytesOf(argument), "book " + ++updates);
    }

    /** Each comparison stands by itself, so nobody needs to know whether a call took effect. */
    private void submit(Request request, Consumer<Answer> answered) {
        cluster.submit(dice.pick(cluster.machines()).node(), request, response -> {
            switch (response) {
                case Answer answer -> answered.accept(answer);
                case Failure failure
                when JsonCalls.mayPass(failure) ->
                    coverage.add("scans_of_unfilled_indexes", failure.message().contains("being filled") ? 1 : 0);
                case Failure failure -> broke(request.method() + " got " + failure);
            }
            next();
        });
    }

    private void judge(Books.Query query, Answer answer) {
        coverage.add("indexes_compared", 1);
        String fault = faultOf(query, JsonCalls.resultOf(answer, Books.Comparison.class));
        if (fault != null) {
            broke(fault);
        }
    }

    private void deployLater() {
        cluster.timeline().after(dice.duration(200, 2_000), () -> {
            if (stopped) {
                busy--;
            } else {
                deploy(dice.pick(List.of(Edition.values())));
            }
        });
    }

    /** It takes a refusal's advice, and renames the index. */
    private void deploy(Edition edition) {
        DeploymentTry.begin(cluster, dice.pick(cluster.machines()), Editions.jarOf(edition), response -> {
            if (response instanceof Failure failure) {
                boolean stale = failure.message().contains("a new name");
                coverage.add("editions_refused", stale ? 1 : 0);
                cluster.timeline().after(dice.duration(20, 300), () -> deploy(stale ? Edition.RENAMED : edition));
            } else {
                coverage.add("editions_deployed", 1);
                deployLater();
            }
        });
    }

    private void broke(String how) {
        cluster.trace().note(() -> how);
        violations.accept(new Violation(Rule.READ_MATCHES_FRAME, how));
    }
}
