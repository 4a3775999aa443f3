package dev.stillframe.core.reads.store;

import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.state.Rows;
import java.lang.invoke.VarHandle;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings one lane the blocks that the store has applied, as the marks of {@link ChangeStamps} that each has changed. The store's
 * writer only adds a block, before it moves the group's window. The lane goes through the rows.
 */
public final class ChangeQueue {
    /** Past this, as in a bulk load, only a block's group and stamp are kept. */
    private static final long MOST_BYTES = 4 << 20;

    private static final int ENTRY_BYTES = 256;

    public interface Listener {
        void markChanged(long mark, long stamp);

        /** Anything of a group may have changed, at either of these stamps or between them. */
        void groupChanged(int group, long fromStamp, long toStamp);
    }

    /** @param changes null if they are unknown */
    private record Entry(
            int group,
            long fromStamp,
            long toStamp,
            @Nullable Changes changes) {
        long bytes() {
            return ENTRY_BYTES + (changes == null ? 0L : changes.bytes());
        }

        Entry spanning(Entry other) {
            return new Entry(group, Math.min(fromStamp, other.fromStamp), Math.max(toStamp, other.toStamp), null);
        }
    }

    private final Store store;
    private final Runnable wake;
    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();

    /** By a table's slot, a bit for each grain that some mark of it has had. */
    private final int[] grains;

    private final byte[] key = new byte[Rows.MAX_KEY_BYTES];

    private ChangeQueue(Store store, Runnable wake) {
        this.store = store;
        this.wake = wake;
        this.grains = new int[store.stamps().tableSlots()];
    }

    /** Any thread. Every block that it will not bring has been stamped by now. {@code wake} is called when it is no longer empty. */
    public static ChangeQueue open(Store store, Runnable wake) {
        var queue = new ChangeQueue(store, wake);
        store.queues.add(queue);
        VarHandle.fullFence();
        return queue;
    }

    public void close() {
        store.queues.remove(this);
    }

    /** From now on, it tells of the changes of these marks, and of others like them. */
    public void want(long[] marks) {
        for (long mark : marks) {
            grains[ChangeStamps.slotIn(mark)] |= 1 << ChangeStamps.grainIn(mark);
        }
    }

    public void drain(Listener listener) {
        if (entries.isEmpty()) {
            return;
        }
        Map<Integer, Entry> wholeGroups = new TreeMap<>();
        for (Entry entry = entries.poll(); entry != null; entry = entries.poll()) {
            bytes.addAndGet(-entry.bytes());
            if (entry.changes() == null || !tellOfRows(entry, entry.changes(), listener)) {
                wholeGroups.merge(entry.group(), entry, Entry::spanning);
            }
        }
        wholeGroups.values().forEach(each -> listener.groupChanged(each.group(), each.fromStamp(), each.toStamp()));
    }

    /** For the writer, once it has stamped a block's rows. */
    static void applied(Store store, int group, long stamp, Changes changes) {
        if (!changes.isEmpty()) {
            addToAll(store, group, stamp, stamp, changes);
        }
    }

    /** For the writer, which may now miss any of a group's blocks. */
    static void stopped(Store store, int group) {
        addToAll(store, group, 0, Long.MAX_VALUE, null);
    }

    private static void addToAll(Store store, int group, long fromStamp, long toStamp, @Nullable Changes changes) {
        VarHandle.fullFence();
        for (ChangeQueue queue : store.queues) {
            var entry = new Entry(group, fromStamp, toStamp, queue.bytes.get() < MOST_BYTES ? changes : null);
            queue.entries.add(entry);
            if (queue.bytes.getAndAdd(entry.bytes()) == 0) {
                queue.wake.run();
            }
        }
    }

    /** Returns false if the block has changed the group's code or shards, on which all of its reads depend. */
    private boolean tellOfRows(Entry block, Changes changes, Listener listener) {
        ChangeStamps stamps = store.stamps();
        LongConsumer changed = mark -> listener.markChanged(mark, block.toStamp());
        for (Changes.Cursor row = changes.cursor(); row.next(); ) {
            int length = row.keyLength();
            System.arraycopy(row.buffer(), row.keyOffset(), key, 0, length);
            long table = Table.idOf(key, length);
            if (table == Table.DEPLOYMENT) {
                return false;
            }
            if (table < 0) {
                stamps.forEachMark(block.group(), key, length, grains[stamps.slotOf(table)], changed);
            }
        }
        return true;
    }
}
