package dev.stillframe.core.reads.read;

import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells the frames of the first second in which a rehearsed release runs. It has no kept results yet, and real calls still show the JVM new
 * branches, so reads move to those frames by degrees. For the replica's thread.
 */
final class FreshRelease {
    private static final long FRESH_MICROS = 1_200_000;
    private static final long NEVER = Long.MAX_VALUE;

    private final Node node;
    private final Cursor cursor;
    private @Nullable Release release;
    private long expectedUntil;
    private long switchedAt = NEVER;

    FreshRelease(Node node, Cursor cursor) {
        this.node = node;
        this.cursor = cursor;
    }

    void expect(Release next, long untilMicros) {
        switchedAt = next.equals(release) ? switchedAt : NEVER;
        release = next;
        expectedUntil = untilMicros;
    }

    /** Takes stable frames, in order. */
    boolean runsAt(long frame) {
        if (release == null) {
            return false;
        }
        if (switchedAt == NEVER && node.topology().groupNumbers().stream().anyMatch(group -> hasIt(group, frame))) {
            switchedAt = node.now();
        }
        if (node.now() >= (switchedAt == NEVER ? expectedUntil : switchedAt + FRESH_MICROS)) {
            release = null;
        }
        return release != null && switchedAt != NEVER;
    }

    private boolean hasIt(int group, long frame) {
        byte[] key = Deployment.key();
        return cursor.find(group, key, key.length, frame) == Cursor.Found.FOUND
                && Deployment.of(
                                Arrays.copyOfRange(cursor.buffer(), cursor.offset(), cursor.offset() + cursor.length()))
                        .releases()
                        .contains(release);
    }
}
