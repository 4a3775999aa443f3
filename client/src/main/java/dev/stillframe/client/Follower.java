package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JavaType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Gives the batches that keep a copy of one table: its rows, then its changes, and its rows again whenever the cluster
 * cannot give the changes. One thread at a time may use it.
 *
 * <p>It follows the changes between pages, and reads each page at the frame that those have reached. So no token grows old,
 * however large the table is.
 */
public final class Follower<K, V> {
    private static final Duration PAUSE = Duration.ofMillis(100);

    /** A token, and after it the next page while there is one. */
    private static final Pattern POSITION = Pattern.compile("[\\w-]+(\\.[\\w-]+)?");

    /** A page's frame may leave the window while a node is slow, and that need not cost the pages before it. */
    private static final int TRIES_OF_A_PAGE = 2;

    private final Function<String, Attempt.Answered> get;
    private final JavaType changesType;
    private @Nullable String position;
    private boolean idle;

    /** @param get takes what follows the table's path in a URL */
    Follower(Function<String, Attempt.Answered> get, Class<K> key, Class<V> value, @Nullable String position) {
        if (position != null && !POSITION.matcher(position).matches()) {
            throw new IllegalArgumentException("this is not the position of a batch: " + position);
        }
        var types = Json.MAPPER.getTypeFactory();
        this.get = get;
        this.changesType =
                types.constructCollectionType(List.class, types.constructParametricType(Change.class, key, value));
        this.position = position;
    }

    /**
     * The next batch. Once the copy is up to date, this waits a tenth of a second first, and the batch may be empty.
     *
     * @throws CallException if the cluster has not answered in 10 s, the table is not deployed, or the thread is
     *     interrupted. Nothing is lost, and it may be called again
     */
    public Batch<K, V> next() {
        if (idle) {
            pause();
        }
        Batch<K, V> batch = position == null ? null : goOn(position);
        if (batch == null) {
            batch = withPage(true, List.of(), get.apply("rows"));
        }
        position = batch.position();
        idle = !batch.more();
        return batch;
    }

    /** Null if it has to begin again. */
    private @Nullable Batch<K, V> goOn(String from) {
        String[] parts = from.split("\\.", -1);
        for (int tries = parts.length > 1 ? TRIES_OF_A_PAGE : 1; tries > 0; tries--) {
            try {
                return step(parts[0], parts.length > 1 ? parts[1] : null);
            } catch (CallException e) {
                if (e.code() != Code.BAD_TOKEN) {
                    throw e;
                }
                pause();
            }
        }
        return null;
    }

    private Batch<K, V> step(String token, @Nullable String page) {
        Attempt.Answered changed = get.apply("changes?token=" + token);
        List<Change<K, V>> changes = read(changed, "/changes");
        boolean more = changed.tree().path("more").asBoolean();
        return page == null || more
                ? batch(false, changes, more, changed.token(), page)
                : withPage(
                        false,
                        changes,
                        get.apply("rows?token=" + changed.token().text() + "&page=" + page));
    }

    private Batch<K, V> withPage(boolean first, List<Change<K, V>> before, Attempt.Answered page) {
        List<Change<K, V>> changes = new ArrayList<>(before);
        changes.addAll(read(page, "/rows"));
        String next = page.tree().path("next").textValue();
        return batch(first, changes, next != null, page.token(), next);
    }

    private Batch<K, V> batch(
            boolean first, List<Change<K, V>> changes, boolean more, Token token, @Nullable String page) {
        String reached = page == null ? token.text() : token.text() + "." + page;
        return new Batch<>(first, List.copyOf(changes), page == null, more, token, reached);
    }

    private List<Change<K, V>> read(Attempt.Answered answer, String field) {
        try {
            return Json.MAPPER.readerFor(changesType).at(field).readValue(Json.parsable(answer.json()));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("the table's rows are not a " + changesType.toCanonical(), e);
        }
    }

    private static void pause() {
        try {
            Thread.sleep(PAUSE);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CallException(Code.UNAVAILABLE, "interrupted", null, e);
        }
    }
}
