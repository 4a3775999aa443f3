package dev.stillframe.core.group.work;

import dev.stillframe.core.base.cluster.HeapShare;
import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.group.state.HeldPages;
import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Loads what a leader has missed, so that it can try again. Pages are held from their load until no load has been needed for a
 * while, or until later ones need the room. So work that misses again and again gets further each time, however small the cache,
 * and no caller has anything to give back. The replica's thread owns this.
 */
public final class PageLoads {
    private static final long QUIET_MICROS = 500_000;
    private static final int FEW_LOADS = 2;

    /** One job loads at most this part of the room, since several run at once. */
    private static final int JOB_PART = 16;

    /** Behind a queue this long, one job serves many callers, since each job costs the leader a turn. */
    private static final int LONG_QUEUE = 16;

    private static final int MOST_TOGETHER = 256;

    private record Load(List<PageMiss> misses, Runnable then) {}

    private final Owner owner = Owner.current();
    private final Node node;
    private final long roomBytes;
    private final long mostBytes;
    private final int mostRunning;
    private final boolean sharesJobs;
    private final ArrayDeque<Load> queued = new ArrayDeque<>();
    private final ArrayDeque<HeldPages> held = new ArrayDeque<>();
    private long heldBytes;
    private int running;
    private long quietAt;
    private boolean closed;

    /** For work whose reads are bounded, but may be of large values. Few run at once, so that their pages fit the room. */
    public PageLoads(Node node, long mostBytes) {
        this(node, mostBytes, FEW_LOADS, true);
    }

    /** It loads about {@code mostBytes} of one scan at most, and for so many callers at once. Each may have one load waiting. */
    public PageLoads(Node node, long mostBytes, int mostRunning) {
        this(node, mostBytes, mostRunning, false);
    }

    private PageLoads(Node node, long mostBytes, int mostRunning, boolean sharesJobs) {
        this.sharesJobs = sharesJobs;
        this.mostRunning = mostRunning;
        this.node = node;
        this.roomBytes = HeapShare.HELD_PAGES.of(node.settings().heapBytes());
        this.mostBytes = mostBytes;
    }

    /** Does something that changes nothing before its last read. If that misses, it loads the pages and then runs {@code again}. */
    public void attempt(Runnable reading, Runnable again) {
        try {
            reading.run();
        } catch (PageMiss miss) {
            load(List.of(miss), again);
        }
    }

    /**
     * For a search of one snapshot that may need more pages than can be held. If it misses, a worker does it, and {@code then} runs
     * later, unless the term has ended.
     */
    public <T> void search(Supplier<T> search, Consumer<T> then) {
        T found;
        try {
            found = search.get();
        } catch (PageMiss _) {
            node.host().pageWorker().submit(search::get, late -> {
                if (!closed) {
                    node.timers().refresh();
                    then.accept(late);
                    node.timers().wakeIn(0);
                }
            });
            return;
        }
        then.accept(found);
    }

    /** Calls back once all are loaded, unless the term has ended. */
    public void load(List<PageMiss> misses, Runnable then) {
        owner.check();
        node.counters().add(Counter.ROWS_AWAITED, misses.size());
        queued.add(new Load(misses, then));
        startQueued();
    }

    private void startQueued() {
        while (running < mostRunning && !queued.isEmpty()) {
            if (sharesJobs && queued.size() >= LONG_QUEUE) {
                startTogether();
            } else {
                Load next = queued.remove();
                start(next.misses(), next.then());
            }
        }
    }

    /** Those for which the job has no room keep their places in the queue. */
    private void startTogether() {
        List<Load> taken = new ArrayList<>();
        while (taken.size() < MOST_TOGETHER && !queued.isEmpty()) {
            taken.add(queued.remove());
        }
        running++;
        node.host().pageWorker().submit(() -> loadFirstOf(taken), loaded -> {
            loaded.forEach(pages -> pages.forEach(this::hold));
            if (!closed) {
                taken.subList(loaded.size(), taken.size()).reversed().forEach(queued::addFirst);
                node.timers().wakeIn(0);
            }
            for (int i = 0; i < loaded.size() && !closed; i++) {
                taken.get(i).then().run();
            }
            running--;
        });
    }

    /** The jobs that run at once fill about half of the room. */
    private List<List<HeldPages>> loadFirstOf(List<Load> loads) {
        List<List<HeldPages>> loaded = new ArrayList<>();
        long bytes = 0;
        do {
            loaded.add(loadAll(loads.get(loaded.size()).misses()));
            bytes += loaded.getLast().stream().mapToLong(HeldPages::bytes).sum();
        } while (loaded.size() < loads.size() && bytes < roomBytes / (2L * mostRunning));
        return loaded;
    }

    private void start(List<PageMiss> misses, Runnable then) {
        running++;
        ReadAhead.inParts(node.host(), misses, this::loadAll, pages -> pages.forEach(this::hold), () -> {
            running--;
            if (!closed) {
                then.run();
                node.timers().wakeIn(0);
            }
        });
    }

    /** Loads that had to wait start here, so that the callers of the last have had a turn before their pages make way. */
    public void turn() {
        startQueued();
        if (!held.isEmpty() && running == 0 && node.timers().isDue(quietAt)) {
            releaseDownTo(0, -1);
        }
    }

    public void close() {
        closed = true;
        queued.clear();
        releaseDownTo(0, -1);
    }

    /** Whatever is beyond its part of the room is left for the next try. */
    private List<HeldPages> loadAll(List<PageMiss> misses) {
        List<HeldPages> pages = new ArrayList<>();
        for (long bytes = 0;
                pages.size() < misses.size() && bytes < roomBytes / JOB_PART;
                bytes += pages.getLast().bytes()) {
            pages.add(misses.get(pages.size()).load(mostBytes));
        }
        return pages;
    }

    private void hold(HeldPages pages) {
        node.timers().refresh();
        held.add(pages);
        heldBytes += pages.bytes();
        quietAt = node.now() + QUIET_MICROS;
        releaseDownTo(closed ? 0 : 1, closed ? -1 : roomBytes);
    }

    private void releaseDownTo(int fewest, long bytes) {
        while (held.size() > fewest && heldBytes > bytes) {
            heldBytes -= held.element().bytes();
            held.remove().release();
        }
    }
}
