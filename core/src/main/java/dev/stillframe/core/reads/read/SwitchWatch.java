package dev.stillframe.core.reads.read;

import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.reads.chain.GroupState;
import dev.stillframe.core.reads.store.Cursor;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Groups switch to a new release a few milliseconds apart. A read at a frame in between needs the general engine, which is cold, and which
 * makes the JVM discard both releases' compiled code. So on a reader that has just rehearsed, reads wait a moment for a later frame. For one
 * lane's thread.
 */
final class SwitchWatch {
    static final long RETRY_MICROS = 5_000;

    /** Groups that differ for longer may do so for good. */
    private static final long LONGEST_MICROS = 200_000;

    private final Reads reads;
    private final LaneSource source;
    private long judgedFrame = -1;
    private boolean mixed;
    private long mixedAt = Long.MIN_VALUE / 2;
    private long waitsUntil;

    SwitchWatch(Reads reads, LaneSource source) {
        this.reads = reads;
        this.source = source;
    }

    boolean holdsBack(long frame, long now) {
        if (!reads.releaseRehearsal.expectsSwitch(now)) {
            return false;
        }
        // Looking also has the source guess that frame's code for the read.
        if (frame != judgedFrame || !source.remembersCode()) {
            judgedFrame = frame;
            mixed = differ(reads, group -> {
                GroupState state = source.stateOf(group, frame);
                return state == null ? null : state.catalog();
            });
        }
        if (mixed) {
            // Reads of earlier frames come in between, so only a long gap shows that this is another switch.
            waitsUntil = now - mixedAt > LONGEST_MICROS ? now + LONGEST_MICROS : waitsUntil;
            mixedAt = now;
        }
        return mixed && now < waitsUntil;
    }

    /** For the replica's thread: whether the groups' rows name different releases at a frame, as far as the store has them. */
    static boolean isAmidSwitch(Reads reads, Cursor cursor, long frame) {
        byte[] key = Deployment.key();
        return differ(
                reads,
                group -> cursor.find(group, key, key.length, frame) == Cursor.Found.FOUND
                        ? reads.catalogs.ifLoaded(
                                Arrays.copyOfRange(cursor.buffer(), cursor.offset(), cursor.offset() + cursor.length()))
                        : null);
    }

    private static boolean differ(Reads reads, IntFunction<@Nullable Catalog> codeOfGroup) {
        List<Release> first = null;
        for (int group : reads.node.topology().groupNumbers()) {
            Catalog code = codeOfGroup.apply(group);
            if (code != null && first == null) {
                first = code.releases();
            } else if (code != null && !code.releases().equals(first)) {
                return true;
            }
        }
        return false;
    }
}
