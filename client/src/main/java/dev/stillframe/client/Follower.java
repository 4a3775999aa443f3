package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JavaType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Gives the batches that keep a copy of one table: its rows, then its changes, and its rows again whenever the cluster
 * cannot give the changes. One thread at a time may use it.
 *
 * <p>It follows the changes between pages, and reads each page at the frame that those have reached. So no token grows old,
 * however large the table is. While pages remain, it fetches one batch ahead.
 */
public final class Follower<K, V> {
    private static final Duration PAUSE = Duration.ofMillis(100);

    /** Its table, a token, and the next page while there is one. Up to release 0.5.0, it had no table. */
    private static final Pattern POSITION = Pattern.compile("([^/]+/[^/]+/)?[\\w-]+(\\.[\\w-]+)?");

    /** A page's frame may leave the window while a node is slow, and that need not cost the pages before it. */
    private static final int TRIES_OF_A_PAGE = 2;

    /**
     * A batch as it has arrived: changes, a page, or changes and then a page.
     *
     * @param nextPage null once there is none
     */
    private record Step(
            boolean beginsAgain,
            List<Attempt.Answered> answers,
            boolean more,
            @Nullable String nextPage) {
        Token token() {
            return answers.getLast().token();
        }

        String position() {
            return nextPage == null ? token().text() : token().text() + "." + nextPage;
        }
    }

    private final Function<String, Attempt.Answered> get;
    private final JavaType changesType;
    private final String prefix;

    /** Without the prefix. */
    private @Nullable String position;

    private boolean idle;

    /** The step from the position, if that is being fetched already. */
    private @Nullable Future<Step> ahead;

    /** @param get takes what follows the table's path in a URL */
    Follower(
            String service,
            String table,
            Function<String, Attempt.Answered> get,
            Class<K> key,
            Class<V> value,
            @Nullable String position) {
        if (position != null && !POSITION.matcher(position).matches()) {
            throw new IllegalArgumentException("this is not the position of a batch: " + position);
        }
        var types = Json.MAPPER.getTypeFactory();
        this.get = get;
        this.changesType =
                types.constructCollectionType(List.class, types.constructParametricType(Change.class, key, value));
        this.prefix = service + "/" + table + "/";
        // Another table's token would be taken, and the rows from before it would never come.
        this.position = position != null && position.startsWith(prefix) ? position.substring(prefix.length()) : null;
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
        Step step = ahead == null ? fetch(position) : await(ahead);
        Future<Step> following = step.nextPage() == null
                ? null
                : CompletableFuture.supplyAsync(() -> fetch(step.position()), Thread::startVirtualThread);
        List<Change<K, V>> changes =
                step.answers().stream().flatMap(answer -> read(answer).stream()).toList();
        ahead = following;
        position = step.position();
        idle = !step.more();
        return new Batch<>(
                step.beginsAgain(),
                changes,
                step.nextPage() == null,
                step.more(),
                step.token(),
                prefix + step.position());
    }

    private Step await(Future<Step> fetching) {
        ahead = null;
        try {
            return fetching.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
        } catch (InterruptedException e) {
            throw CallException.interrupted(e);
        }
    }

    private Step fetch(@Nullable String from) {
        Step resumed = from == null ? null : goOn(from);
        return resumed != null ? resumed : endingInAPage(true, List.of(get.apply("rows")));
    }

    /** Null if it has to begin again. */
    private @Nullable Step goOn(String from) {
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

    private Step step(String token, @Nullable String page) {
        Attempt.Answered changed = get.apply("changes?token=" + token);
        boolean more = changed.tree().path("more").asBoolean();
        if (page == null || more) {
            return new Step(false, List.of(changed), more, page);
        }
        String rows = "rows?token=" + changed.token().text() + "&page=" + page;
        return endingInAPage(false, List.of(changed, get.apply(rows)));
    }

    private static Step endingInAPage(boolean first, List<Attempt.Answered> answers) {
        String next = answers.getLast().tree().path("next").textValue();
        return new Step(first, answers, next != null, next);
    }

    private List<Change<K, V>> read(Attempt.Answered answer) {
        String field = answer.tree().has("rows") ? "/rows" : "/changes";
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
            throw CallException.interrupted(e);
        }
    }
}
