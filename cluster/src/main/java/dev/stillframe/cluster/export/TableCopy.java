package dev.stillframe.cluster.export;

import dev.stillframe.cluster.ClusterException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a table's pages, and every change since the first, into a {@link Spool}. Each page is read at the frame that the changes
 * have reached. So the spool has the table at any frame from its last page's to that of its changes.
 */
final class TableCopy {
    private final TableSource source;
    private final String table;
    private final Spool spool;
    private final List<String> columns;
    private String token = "";
    private long frame;
    private long pageFrame;
    private @Nullable String nextPage;
    private @Nullable String lastPage;

    /** Reads the first page. */
    TableCopy(TableSource source, String table, Spool spool) throws IOException, TableSource.BadToken {
        this.source = source;
        this.table = table;
        this.spool = spool;
        Map<String, String> first = source.get(table, "rows");
        this.columns = RawJson.parts(RawJson.required(first, "columns")).stream()
                .map(RawJson::text)
                .toList();
        keepPage(first);
    }

    static long frameOf(Map<String, String> answer) {
        return Long.parseLong(RawJson.text(RawJson.required(answer, "frame")));
    }

    String table() {
        return table;
    }

    Spool spool() {
        return spool;
    }

    List<String> columns() {
        return columns;
    }

    /** Up to which it has all changes. */
    long frame() {
        return frame;
    }

    long pageFrame() {
        return pageFrame;
    }

    boolean lacksPages() {
        return nextPage != null;
    }

    void readPage() throws IOException, TableSource.BadToken {
        lastPage = Objects.requireNonNull(nextPage);
        Map<String, String> page = page(lastPage);
        requireHeeded(frameOf(page) == frame);
        keepPage(page);
    }

    /** Reads the changes that are at hand, but stops once it has those up to a frame. */
    void catchUp(long enoughFrame) throws IOException, TableSource.BadToken {
        for (boolean more = true; more && frame < enoughFrame; ) {
            Map<String, String> answer;
            try {
                answer = source.get(table, "changes?token=" + token);
            } catch (TableSource.Stopped _) {
                // The table is the same at every later frame.
                reach(source.get(table, "changes"));
                return;
            }
            String since = answer.get("since");
            requireHeeded(frameOf(answer) >= frame && (since == null || Long.parseLong(RawJson.text(since)) == frame));
            List<String> changes = RawJson.parts(RawJson.required(answer, "changes"));
            if (nextPage == null && lastPage == null) {
                requireFirstShard(changes);
            }
            spool.addChanges(changes);
            reach(answer);
            more = RawJson.required(answer, "more").equals("true");
        }
    }

    /**
     * The spool knows a row by its shard and key, and a resharding changes the shard in silence. The groups switch one by one, and the
     * first shard's before any other, so its page shows the new shards as soon as a change can.
     */
    void requireSameShards() throws IOException, TableSource.BadToken {
        if (lastPage != null) {
            String next = nextOf(page(""));
            if (next != null && source.generationOf(next) != source.generationOf(lastPage)) {
                throw new TableSource.BadToken(table + " has been resharded");
            }
            // A merge may have left one page.
            var _ = page(lastPage);
        }
    }

    /** The same for a table of one page, which therefore had one shard. */
    private void requireFirstShard(List<String> changes) throws TableSource.BadToken {
        String service = table.substring(0, table.indexOf('.'));
        for (String change : changes) {
            String shard = RawJson.text(RawJson.required(RawJson.fields(change), "shard"));
            if (!shard.equals(service) && !shard.equals(service + "-0")) {
                throw new TableSource.BadToken(service + " has been resharded");
            }
        }
    }

    /** The first has an empty name. */
    private Map<String, String> page(String name) throws IOException, TableSource.BadToken {
        String which = name.isEmpty() ? "" : "&page=" + name;
        try {
            return source.get(table, "rows?token=" + token + which);
        } catch (TableSource.BadToken _) {
            // The frame may only have left the window, while a node was silent.
            catchUp(Long.MAX_VALUE);
            return source.get(table, "rows?token=" + token + which);
        }
    }

    private void keepPage(Map<String, String> page) throws IOException {
        spool.addRows(RawJson.parts(RawJson.required(page, "rows")));
        reach(page);
        pageFrame = frame;
        nextPage = nextOf(page);
    }

    private static @Nullable String nextOf(Map<String, String> page) {
        String next = RawJson.required(page, "next");
        return next.equals("null") ? null : RawJson.text(next);
    }

    /** Something on the way may drop a request's query, or answer from a cache. */
    private void requireHeeded(boolean heeded) {
        if (!heeded) {
            throw new ClusterException(
                    "an answer about " + table + " ignores the token that was sent, of the frame " + frame);
        }
    }

    private void reach(Map<String, String> answer) {
        token = RawJson.text(RawJson.required(answer, "token"));
        frame = frameOf(answer);
    }
}
