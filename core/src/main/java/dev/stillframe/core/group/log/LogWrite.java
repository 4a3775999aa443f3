package dev.stillframe.core.group.log;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What one log has to write in a round.
 *
 * @param vote null if the one on disk stands
 * @param alone whether the replica has its group's only vote
 * @param dropThrough negative if no segment is to go
 * @param done runs on the replica's thread, once all of it is durable, or its segments have a failure
 */
record LogWrite(
        Segments segments,
        @Nullable Vote vote,
        Slice slice,
        long segmentBytes,
        boolean alone,
        long dropThrough,
        Runnable done) {
    /** Beyond this, writing a slice twice costs more than a sync of its own. */
    private static final long MOST_SHARED_BYTES = 128 << 10;

    LogWrite followedBy(Runnable other) {
        return new LogWrite(segments, vote, slice, segmentBytes, alone, dropThrough, other);
    }

    /** A log with no copy elsewhere never depends on a file outside its folder. */
    boolean mayShareSync() {
        long bytes = 0;
        for (byte[] payload : slice.payloads()) {
            bytes += payload.length;
        }
        return !alone && slice.size() > 0 && bytes <= MOST_SHARED_BYTES;
    }

    /** All of it, with no journal. The vote is durable before the entries are written. */
    void writeAlone() throws IOException {
        if (vote != null) {
            VoteFile.write(segments.disk(), vote);
        }
        append();
        finish();
    }

    /** What is left once its entries are in the log's file, if its round has gone on without it. */
    void finishAlone() throws IOException {
        segments.sync();
        finish();
    }

    void append() throws IOException {
        if (slice.size() > 0) {
            segments.append(slice, segmentBytes);
        }
    }

    /** Follows once the entries are durable. */
    void finish() throws IOException {
        if (slice.size() > 0) {
            segments.noteEnd(alone);
        }
        if (dropThrough >= 0) {
            segments.dropThrough(dropThrough);
        }
    }
}
