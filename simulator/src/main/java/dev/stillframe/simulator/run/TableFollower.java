package dev.stillframe.simulator.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.history.Json;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a copy of a table as docs/call/following.md says, through any node, and remembers each that it took to be exact. */
final class TableFollower {
    /** The frame at which the later pages are read. */
    private enum Paging {
        AT_THE_FIRST_FRAME,
        AT_FRESH_FRAMES,
        /** That of the changes, which are followed between pages, as the clients do. */
        BETWEEN_CHANGES
    }

    private record Belief(long frame, SortedMap<String, String> copy) {}

    private final String table;
    private final Supplier<BooleanSupplier> deployedFromNow;
    private final Coverage coverage;
    private final Dice dice;
    private final SortedMap<String, String> copy = new TreeMap<>();
    private final List<Belief> beliefs = new ArrayList<>();
    private final List<String> wrongRefusals = new ArrayList<>();
    private BiConsumer<SortedMap<String, String>, Long> copies =
            (rows, frame) -> beliefs.add(new Belief(frame, new TreeMap<>(rows)));
    private SimulatedCluster cluster;

    /** Nothing is written to a restored cluster, so its later frames all have the rows of this one. */
    private long restoredAt = Long.MAX_VALUE;

    private double forgottenShare;
    private long reached;
    private int longestPauseMs;
    private @Nullable String token;
    private @Nullable String page;
    private boolean wantsRows;
    private boolean stopped;
    private Paging paging = Paging.BETWEEN_CHANGES;
    private long lastPageFrame;

    /** The table has its service's name. {@code deployedFromNow} gives a test of whether it has been deployed ever since that was asked for. */
    TableFollower(
            SimulatedCluster cluster,
            String table,
            Supplier<BooleanSupplier> deployedFromNow,
            Coverage coverage,
            Dice dice) {
        this.cluster = cluster;
        this.table = table;
        this.deployedFromNow = deployedFromNow;
        this.coverage = coverage;
        this.dice = dice;
        this.longestPauseMs = dice.oneOf(50, 500, 5_000, 10_000);
        beginAgain();
    }

    void start() {
        cluster.timeline()
                .after(dice.duration(10, wantsRows ? Math.min(500, longestPauseMs) : longestPauseMs), this::ask);
    }

    /** From now on it drops this share of its exact copies, so that it often reads pages. */
    void forget(double share) {
        forgottenShare = share;
    }

    /** Hands over each exact copy at once, with its frame, and keeps none. */
    void showCopiesTo(BiConsumer<SortedMap<String, String>, Long> judge) {
        copies = judge;
    }

    void hurry() {
        longestPauseMs = 100;
    }

    /** Goes on with its copy and its token, which it is not told to be of another cluster. */
    void turnTo(SimulatedCluster restored, long frame) {
        cluster = restored;
        restoredAt = frame;
        reached = 0;
        start();
    }

    boolean hasReached(long frame) {
        return reached >= frame;
    }

    void stop() {
        stopped = true;
    }

    /** {@code faultOf} judges a copy, whose keys and values are JSON, at a frame. */
    Stream<String> faults(BiFunction<SortedMap<String, String>, Long, @Nullable String> faultOf) {
        return Stream.concat(
                beliefs.stream()
                        .map(belief -> faultOf.apply(belief.copy(), belief.frame()))
                        .filter(Objects::nonNull),
                wrongRefusals.stream());
    }

    private void ask() {
        if (stopped) {
            return;
        }
        Machine machine = dice.pick(cluster.machines());
        BooleanSupplier deployed = deployedFromNow.get();
        cluster.submitExport(
                machine.node(),
                (exports, done) -> {
                    if (wantsRows) {
                        exports.rows(table, table, paging == Paging.AT_FRESH_FRAMES ? null : token, page, done);
                    } else {
                        exports.changes(table, table, token, done);
                    }
                },
                response -> {
                    cluster.trace()
                            .note(() ->
                                    "a follower hears from " + machine.name() + ": " + JsonCalls.describe(response));
                    switch (response) {
                        case Answer answer -> take(Json.parse(answer.json()));
                        case Failure failure -> refused(failure, deployed.getAsBoolean());
                    }
                    start();
                });
    }

    private void take(JsonNode answer) {
        for (JsonNode row : answer.path(wantsRows ? "rows" : "changes")) {
            if (row.has("deleted")) {
                copy.remove(row.path("key").toString());
            } else {
                copy.put(row.path("key").toString(), row.path("value").toString());
            }
        }
        long frame = answer.path("frame").asLong();
        if (!wantsRows || token == null) {
            token = answer.path("token").asText();
        }
        boolean exact = wantsRows ? paging != Paging.AT_FRESH_FRAMES : frame >= lastPageFrame;
        if (wantsRows) {
            lastPageFrame = Math.max(lastPageFrame, frame);
            page = answer.path("next").textValue();
        }
        wantsRows = page != null && !(wantsRows && paging == Paging.BETWEEN_CHANGES);
        if (exact && page == null) {
            coverage.add("followed_copies_checked", 1);
            reached = frame;
            copies.accept(copy, Math.min(frame, restoredAt));
            if (forgottenShare > 0 && dice.chance(forgottenShare)) {
                beginAgain();
            }
        }
    }

    private void refused(Failure failure, boolean deployed) {
        coverage.add("followers_told_" + failure.code().label(), 1);
        switch (failure.code()) {
            case BAD_TOKEN -> beginAgain();
            case UNAVAILABLE, OVERLOADED, OUTCOME_UNKNOWN -> {}
            case NOT_FOUND -> {
                if (deployed) {
                    wrongRefusals.add("a deployed table was denied: " + failure.message());
                }
            }
            default -> wrongRefusals.add("a follower was told " + failure);
        }
    }

    private void beginAgain() {
        copy.clear();
        token = null;
        page = null;
        wantsRows = true;
        paging = dice.pick(List.of(Paging.values()));
        lastPageFrame = 0;
    }
}
