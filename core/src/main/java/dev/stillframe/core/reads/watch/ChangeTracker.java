package dev.stillframe.core.reads.watch;

import dev.stillframe.core.reads.reuse.Footprint;
import dev.stillframe.core.reads.reuse.Freshness;
import dev.stillframe.core.reads.store.ChangeQueue;
import dev.stillframe.core.reads.store.ChangeStamps;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.runtime.call.Heights;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Tells a lane's watches of the blocks that touch what they depend on. Its work goes with the rows that change, however many
 * watches there are.
 *
 * <p>No block is missed. The store's writer stamps a block's rows, then queues the block, and then moves the window. So a block that
 * left the queue before a watch is {@linkplain #track tracked} shows in the stamps, which are checked then. Any other is matched
 * against the watch's marks, at the latest when {@link #hasReached} finds it in the window.
 */
final class ChangeTracker {
    private final ChangeStamps stamps;
    private final Cursor cursor;
    private final Freshness freshness;
    private final ChangeQueue queue;
    private final Collection<Watch> all;
    private final Dependents<Watch> dependents = new Dependents<>();

    private final ChangeQueue.Listener listener = new ChangeQueue.Listener() {
        @Override
        public void markChanged(long mark, long stamp) {
            dependents.forEach(mark, watch -> watch.touch(stamp));
        }

        @Override
        public void groupChanged(int group, long fromStamp, long toStamp) {
            for (Watch watch : all) {
                Summary run = watch.latest;
                if (run != null && run.frame() < toStamp && run.heights().has(group)) {
                    watch.touch(Math.max(fromStamp, run.frame() + 1));
                }
            }
        }
    };

    /** {@code all} is a view of the lane's watches. */
    ChangeTracker(Store store, Cursor cursor, Collection<Watch> all, Runnable wake) {
        this.stamps = store.stamps();
        this.cursor = cursor;
        this.freshness = new Freshness(stamps, cursor);
        this.queue = ChangeQueue.open(store, wake);
        this.all = all;
    }

    /** Follows what a watch's latest run depends on, in place of what the run before did. */
    void track(Watch watch, long frame, @Nullable Footprint footprint) {
        if (footprint == null) {
            forget(watch);
        } else if (!dependents.areFor(watch.links, footprint.marks())) {
            forget(watch);
            watch.links = dependents.add(watch, footprint.marks());
            queue.want(footprint.marks());
        }
        watch.changedAt = footprint != null && isUnchangedSince(frame, footprint) ? Watch.UNCHANGED : frame + 1;
    }

    void forget(Watch watch) {
        dependents.remove(watch.links);
        watch.links = Dependents.NO_LINKS;
    }

    /** Whether the watches have now been told of all of these groups' blocks, up to a frame. */
    boolean hasReached(Heights groups, long frame) {
        return heightsAt(groups, frame) != null;
    }

    /** The same, giving the groups' heights at that frame, or null. */
    @Nullable
    Heights heightsAt(Heights groups, long frame) {
        Heights heights = new Heights(groups.count());
        for (int group = groups.next(0); group >= 0; group = groups.next(group + 1)) {
            long height = cursor.heightAt(group, frame);
            if (height < 0) {
                return null;
            }
            heights.add(group, height);
        }
        catchUp();
        return heights;
    }

    void catchUp() {
        queue.drain(listener);
    }

    void close() {
        queue.close();
    }

    /** It asks of every mark, since that is how the stamps learn which tables to stamp more finely. */
    private boolean isUnchangedSince(long frame, Footprint footprint) {
        freshness.moveTo(frame);
        boolean unchanged = stamps.isCodeUnchangedSince(frame);
        for (long mark : footprint.marks()) {
            unchanged &= freshness.holds(mark, frame, footprint.stops());
        }
        return unchanged;
    }
}
