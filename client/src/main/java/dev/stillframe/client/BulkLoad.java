package dev.stillframe.client;

import com.fasterxml.jackson.databind.util.RawValue;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Sends rows to their shards, a batch at a time. Only a node knows the type of their shard key, so a batch goes to the whole
 * service first as a read, which can change nothing, and whose refusal names each row's shard.
 */
final class BulkLoad {
    private static final int BATCH_ROWS = 2_000;
    private static final int BATCH_BYTES = 512 << 10;
    private static final int SHARDS_AT_ONCE = 16;
    private static final int MOST_TRIES = 5;
    private static final long PAUSE_MS = 100;
    private static final Pattern SHARDS = Pattern.compile("the shards of its rows are \\[([\\d,]*)]$");

    private static final Pattern PLACE = Pattern.compile("^([^:]*: \\[)(\\d{1,4})]");

    /** @param number its place among all the rows of the load, from 0 */
    private record Row(long number, RawValue json) {}

    private final String service;
    private final BiConsumer<List<RawValue>, Options> read;
    private final BiConsumer<String, List<RawValue>> update;

    /** {@code update} calls the method of a service or shard. */
    BulkLoad(String service, BiConsumer<List<RawValue>, Options> read, BiConsumer<String, List<RawValue>> update) {
        this.service = service;
        this.read = read;
        this.update = update;
    }

    /** Under such a key, a shard refuses rows that are not its own. */
    static String newKey() {
        return "stillframe-load-" + UUID.randomUUID();
    }

    /** With time for the slowest link. The attempts that prove too short take up to twice as long as the upload. */
    static Options optionsFor(List<RawValue> rows) {
        Duration deadline =
                Options.DEFAULT.deadline().plusMillis(3L * Json.write(rows).length / Call.SLOWEST_BYTES_PER_MS);
        return Options.DEFAULT.withDeadline(Collections.min(List.of(deadline, Options.MAX_DEADLINE)));
    }

    long run(Iterator<?> rows) {
        long count = 0;
        long bytes = 0;
        List<Row> batch = new ArrayList<>();
        for (; rows.hasNext(); count++) {
            byte[] row = Json.write(rows.next());
            if (batch.size() == BATCH_ROWS || (!batch.isEmpty() && bytes + row.length > BATCH_BYTES)) {
                send(batch, 1);
                batch = new ArrayList<>();
                bytes = 0;
            }
            batch.add(new Row(count, new RawValue(new String(row, StandardCharsets.UTF_8))));
            bytes += row.length;
        }
        if (!batch.isEmpty()) {
            send(batch, 1);
        }
        return count;
    }

    private void send(List<Row> batch, int tries) {
        Map<String, List<Row>> byShard;
        int atOnce = SHARDS_AT_ONCE;
        try {
            byShard = split(batch, Options.DEFAULT);
        } catch (CallException e) {
            if (e.code() != Code.DEADLINE) {
                throw e;
            }
            // The link may be slow. Uploads that shared it would each be slower than is allowed for.
            byShard = split(batch, optionsFor(jsonOf(batch)));
            atOnce = 1;
        }
        AtomicBoolean failed = new AtomicBoolean();
        List<CompletableFuture<Void>> parts = new ArrayList<>();
        try (ExecutorService threads =
                Executors.newFixedThreadPool(atOnce, Thread.ofVirtual().factory())) {
            byShard.forEach((shard, rows) -> parts.add(CompletableFuture.runAsync(
                    () -> {
                        try {
                            if (!failed.get()) {
                                sendTo(shard, rows, tries);
                            }
                        } catch (RuntimeException e) {
                            failed.set(true);
                            throw e;
                        }
                    },
                    threads)));
        }
        try {
            parts.forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** By the name of their shard. */
    private Map<String, List<Row>> split(List<Row> batch, Options options) {
        String listed = shardsOf(batch, options);
        if (listed.isEmpty()) {
            return Map.of(service, batch);
        }
        String[] shards = listed.split(",", -1);
        if (shards.length != batch.size()) {
            throw new IllegalStateException("a node named " + shards.length + " shards for " + batch.size() + " rows");
        }
        Map<String, List<Row>> parts = new TreeMap<>();
        for (int row = 0; row < shards.length; row++) {
            parts.computeIfAbsent(service + "-" + shards[row], _ -> new ArrayList<>())
                    .add(batch.get(row));
        }
        return parts;
    }

    /** No service can choose the text of a {@code not_found}. The list is empty if the service has no shards. */
    private String shardsOf(List<Row> batch, Options options) {
        try {
            read.accept(jsonOf(batch), options);
        } catch (CallException e) {
            Matcher shards = SHARDS.matcher(e.reason());
            if (e.code() != Code.NOT_FOUND || !shards.find()) {
                throw renumbered(e, batch);
            }
            return Objects.requireNonNull(shards.group(1));
        }
        throw new IllegalArgumentException("a load needs an update, and this method of " + service + " is a read");
    }

    /** After a resharding the shard is gone, or the rows are not all its own. Nothing has changed, and they are sorted anew. */
    private void sendTo(String shard, List<Row> rows, int tries) {
        try {
            update.accept(shard, jsonOf(rows));
        } catch (CallException e) {
            if (e.code() == Code.OVER_BUDGET) {
                sendInHalves(shard, rows, tries, e);
                return;
            }
            if (tries == MOST_TRIES || e.code() != Code.NOT_FOUND) {
                throw renumbered(e, rows);
            }
            try {
                Thread.sleep(PAUSE_MS * tries);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw e;
            }
            send(rows, tries + 1);
        }
    }

    /** A refused update has changed nothing, and its rows may each be far within the budget. */
    private void sendInHalves(String shard, List<Row> rows, int tries, CallException refusal) {
        if (rows.size() == 1) {
            throw reworded(refusal, "row " + rows.getFirst().number() + ": " + refusal.reason());
        }
        sendTo(shard, rows.subList(0, rows.size() / 2), tries);
        sendTo(shard, rows.subList(rows.size() / 2, rows.size()), tries);
    }

    /** A node names a bad row by its place in the one list that it got. */
    private static CallException renumbered(CallException e, List<Row> sent) {
        Matcher place = PLACE.matcher(e.reason());
        if (e.code() != Code.BAD_REQUEST || !place.find() || Integer.parseInt(place.group(2)) >= sent.size()) {
            return e;
        }
        return reworded(
                e,
                place.replaceFirst(
                        "$1" + sent.get(Integer.parseInt(place.group(2))).number() + "]"));
    }

    private static CallException reworded(CallException e, String reason) {
        return new CallException(e.code(), e.rejectionCode(), reason, e.idempotencyKey(), e.getCause());
    }

    private static List<RawValue> jsonOf(List<Row> rows) {
        return rows.stream().map(Row::json).toList();
    }
}
