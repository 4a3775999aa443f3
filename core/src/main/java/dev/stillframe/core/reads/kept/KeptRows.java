package dev.stillframe.core.reads.kept;

import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.reads.store.Excerpt;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replays a reader's files at its start, and then keeps them up with its store. For the replica's thread. */
public final class KeptRows {
    private static final Logger LOG = LoggerFactory.getLogger(KeptRows.class);

    /** One for each thread that may read. */
    private static final int MOST_REPLAYS = 3;

    // How fast rows are saved, while the node has other work and while it has none. Rows on disk compete with the
    // lanes' reads of it.
    private static final long BUSY_PAGE_BYTES_PER_MICRO = 4;
    private static final long BUSY_BYTES_PER_MICRO = 24;
    private static final long IDLE_BYTES_PER_MICRO = 400;

    /** A disk that leaves more than this part of the heap waiting for it is given up. */
    private static final int UNWRITTEN_PART = 32;

    private static final long MOST_UNWRITTEN_BYTES = 256 << 20;

    /** What is left free: this, and once the size of the rows, or on a node that votes several times that. */
    private static final long SPARE_BYTES = 256 << 20;

    private static final int SPARE_FACTOR_OF_VOTER = 4;
    private static final long FIRST_PAUSE_MICROS = 10_000_000;
    private static final long LONGEST_PAUSE_MICROS = 600_000_000;

    /** Hears that a group's file has been replayed. */
    public interface Listener {
        void restored(int group, Header last);
    }

    private final Node node;
    private final Store store;
    private final Writes writes;
    private final Map<Integer, GroupFiles> groups = new TreeMap<>();
    private final List<Replay> replays = new ArrayList<>();

    /** By group, the last stamp in the file that it has replayed. */
    private final Map<Integer, Long> foundStamps = new TreeMap<>();

    /** The groups that have yet to be looked at in this round. */
    private final ArrayDeque<GroupFiles> unvisited = new ArrayDeque<>();

    private @Nullable Saving saving;
    private boolean flushDue;
    private boolean hasRoom;
    private boolean idle;
    private long saveAt;
    private long pausedUntil;
    private long pauseMicros = FIRST_PAUSE_MICROS;

    /** It lists the folder, so it belongs to the node's start. Whatever this node cannot use there is deleted. */
    public KeptRows(Node node, Store store) {
        this.node = node;
        this.store = store;
        this.writes = new Writes(node);
        List<String> names = new ArrayList<>(node.topology().isHeld(node.self()) ? List.of() : namesOfFiles());
        for (int group : node.topology().groupNumbers()) {
            if (node.settings().isReader() && names.remove(RowsFile.nameOf(group))) {
                replays.add(new Replay(node, store, group));
            }
        }
        names.forEach(writes::delete);
        hasRoom = !replays.isEmpty();
    }

    public GroupFiles of(int group) {
        return groups.computeIfAbsent(group, _ -> new GroupFiles(node, store, writes, group));
    }

    public boolean isRestoring() {
        return !replays.isEmpty();
    }

    public boolean isRestoring(int group) {
        return replays.stream().anyMatch(replay -> replay.group == group);
    }

    /** The last stamp in a group's file at this start, or 0 if there was none. It is empty until the file has been replayed. */
    public OptionalLong foundStamp(int group) {
        return isRestoring(group) ? OptionalLong.empty() : OptionalLong.of(foundStamps.getOrDefault(group, 0L));
    }

    /** Applies up to about so much of the files, and returns whether it applied any. */
    public boolean restore(long mostBytes, Listener listener) {
        long bytes = 0;
        for (int i = 0; i < Math.min(MOST_REPLAYS, replays.size()); i++) {
            Replay replay = replays.get(i);
            for (long step = 1; step > 0 && bytes < mostBytes && !store.disk().isBehind(); bytes += step) {
                step = replay.step();
            }
            if (replay.isOver()) {
                finish(replays.remove(i--), listener);
            }
        }
        if (bytes >= mostBytes) {
            node.timers().wakeIn(0);
        }
        return bytes > 0;
    }

    /**
     * Should be called about twice a second.
     *
     * @param filled whether the store has its rows, so that saving them delays nothing
     * @param isIdle whether the node has had no reads and few changes since the last time
     */
    public void review(boolean filled, boolean isIdle) {
        idle = isIdle;
        if (!node.settings().isReader() || !store.disk().exists() || !hasRoom || node.now() < pausedUntil) {
            deleteAll();
        } else if (filled && saving == null && unvisited.isEmpty()) {
            unvisited.addAll(groups.values());
        }
        long unwritten =
                groups.values().stream().mapToLong(GroupFiles::unwrittenBytes).sum();
        if (unwritten > Math.min(MOST_UNWRITTEN_BYTES, node.settings().heapBytes() / UNWRITTEN_PART)) {
            giveUp("its disk is too slow");
        }
        flushDue = node.settings().isReader() || writes.hasDeletions();
    }

    public void turn() {
        if (writes.isBusy()) {
            return;
        }
        boolean flushes = writes.takeUrgency() || flushDue;
        if (!flushes && saving == null && unvisited.isEmpty()) {
            return;
        }
        Saving now = nextSaving();
        Excerpt saved = now != null && node.timers().isDue(saveAt) ? now.step() : null;
        boolean over = now != null && now.isOver();
        List<Writes.Step> steps = new ArrayList<>();
        if (saved != null) {
            long busyPace = saved.hasPages() ? BUSY_PAGE_BYTES_PER_MICRO : BUSY_BYTES_PER_MICRO;
            saveAt = node.now() + saved.bytes() / (idle ? IDLE_BYTES_PER_MICRO : busyPace);
        }
        if (now != null && (saved != null || over)) {
            now.group.addSteps(steps, over ? now.file : null);
            saving = over ? null : now;
        }
        if (flushes) {
            groups.values().forEach(group -> group.addSteps(steps, null));
        }
        if (flushes || over || saved != null) {
            boolean measures = flushDue;
            flushDue = false;
            writes.submit(steps, measures, this::written);
        }
    }

    public void gauges(ObjLongConsumer<Gauge> gauge) {
        gauge.accept(
                Gauge.STORE_UNSAVED_GROUPS,
                groups.values().stream()
                        .filter(group -> node.settings().isReader() && group.isFollowed() && !group.isSaved())
                        .count());
    }

    private @Nullable Saving nextSaving() {
        if (saving != null && !saving.group.has(saving.file)) {
            saving = null;
        }
        while (saving == null && !unvisited.isEmpty()) {
            GroupFiles group = unvisited.removeFirst();
            Contents file = group.isFollowed() ? group.nextToFill() : null;
            saving = file == null ? null : new Saving(node, store, group, file);
        }
        return saving;
    }

    private void finish(Replay replay, Listener listener) {
        Contents contents = replay.contents();
        if (contents == null) {
            writes.close(replay.file);
            writes.delete(RowsFile.nameOf(replay.group));
        } else {
            of(replay.group).restored(contents);
            foundStamps.put(replay.group, contents.last().stamp());
            listener.restored(replay.group, contents.last());
        }
        node.timers().wakeIn(0);
    }

    private void written(Writes.Outcome outcome) {
        switch (outcome) {
            case Writes.Failed(IOException cause) -> giveUp(cause.toString());
            case Writes.Measured(long freeBytes) -> weigh(freeBytes);
            case Writes.Done _ -> {}
        }
    }

    private void weigh(long freeBytes) {
        long rowBytes = groups.values().stream().mapToLong(GroupFiles::rowBytes).sum();
        boolean votes = !node.topology().replicasOn(node.self()).isEmpty();
        long leastBytes = SPARE_BYTES + rowBytes * (votes ? SPARE_FACTOR_OF_VOTER : 1);
        if (hasRoom && freeBytes < leastBytes) {
            hasRoom = false;
            giveUp("its disk has only " + (freeBytes >> 20) + " MiB free");
        } else if (freeBytes >= leastBytes + rowBytes + rowBytes / 2) {
            hasRoom = true;
        }
    }

    private void giveUp(String reason) {
        deleteAll();
        if (node.now() >= pausedUntil) {
            LOG.warn("stops keeping its rows for a restart, for {} s or more: {}", pauseMicros / 1_000_000, reason);
            pausedUntil = node.now() + pauseMicros;
            pauseMicros = Math.min(2 * pauseMicros, LONGEST_PAUSE_MICROS);
        }
    }

    private void deleteAll() {
        groups.values().forEach(GroupFiles::delete);
        unvisited.clear();
        saving = null;
    }

    private List<String> namesOfFiles() {
        try {
            return node.host().disk().list().stream()
                    .filter(name -> name.startsWith(RowsFile.PREFIX))
                    .toList();
        } catch (IOException e) {
            LOG.warn("cannot look for the rows that it kept: {}", e.toString());
            return List.of();
        }
    }
}
