package dev.stillframe.client;

import com.fasterxml.jackson.databind.util.RawValue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Sends rows to their shards, a batch at a time. Only a node knows the type of their shard key, so a batch goes to the whole
 * service first, whose refusal names each row's shard.
 */
final class BulkLoad {
    private static final int BATCH_ROWS = 2_000;
    private static final int BATCH_BYTES = 512 << 10;
    private static final int SHARDS_AT_ONCE = 16;
    private static final int MOST_TRIES = 5;
    private static final long PAUSE_MS = 100;
    private static final Pattern SHARDS = Pattern.compile("the shards of its rows are \\[([\\d,]*)]$");

    private final String service;
    private final BiConsumer<String, List<RawValue>> update;

    /** {@code update} calls the method of a service or shard. */
    BulkLoad(String service, BiConsumer<String, List<RawValue>> update) {
        this.service = service;
        this.update = update;
    }

    long run(Iterator<?> rows) {
        long count = 0;
        long bytes = 0;
        List<RawValue> batch = new ArrayList<>();
        for (; rows.hasNext(); count++) {
            byte[] row = Json.write(rows.next());
            if (batch.size() == BATCH_ROWS || (!batch.isEmpty() && bytes + row.length > BATCH_BYTES)) {
                send(batch, 1);
                batch = new ArrayList<>();
                bytes = 0;
            }
            batch.add(new RawValue(new String(row, StandardCharsets.UTF_8)));
            bytes += row.length;
        }
        if (!batch.isEmpty()) {
            send(batch, 1);
        }
        return count;
    }

    private void send(List<RawValue> batch, int tries) {
        List<CompletableFuture<Void>> parts = new ArrayList<>();
        try (ExecutorService threads =
                Executors.newFixedThreadPool(SHARDS_AT_ONCE, Thread.ofVirtual().factory())) {
            split(batch)
                    .forEach((shard, rows) ->
                            parts.add(CompletableFuture.runAsync(() -> sendTo(shard, rows, tries), threads)));
        }
        try {
            parts.forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Empty if the service has one shard, and so has taken the batch. */
    private Map<Integer, List<RawValue>> split(List<RawValue> batch) {
        Map<Integer, List<RawValue>> parts = new TreeMap<>();
        try {
            update.accept(service, batch);
        } catch (CallException e) {
            Matcher shards = SHARDS.matcher(e.reason());
            if ((e.code() != Code.BAD_REQUEST && e.code() != Code.OUTCOME_UNKNOWN) || !shards.find()) {
                throw e;
            }
            Iterator<RawValue> rows = batch.iterator();
            for (String shard : Objects.requireNonNull(shards.group(1)).split(",", -1)) {
                parts.computeIfAbsent(Integer.valueOf(shard), _ -> new ArrayList<>())
                        .add(rows.next());
            }
        }
        return parts;
    }

    /** After a resharding the shard is gone, or refuses the rows. Either way nothing has changed, and they are sorted anew. */
    private void sendTo(int shard, List<RawValue> rows, int tries) {
        try {
            update.accept(service + "-" + shard, rows);
        } catch (CallException e) {
            if (tries == MOST_TRIES || (e.code() != Code.NOT_FOUND && e.code() != Code.SERVICE_ERROR)) {
                throw e;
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
}
