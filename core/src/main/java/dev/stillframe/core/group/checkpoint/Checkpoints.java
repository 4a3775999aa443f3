package dev.stillframe.core.group.checkpoint;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.group.state.Chunks;
import dev.stillframe.core.group.state.DamagedPage;
import dev.stillframe.core.group.state.KeyRange;
import dev.stillframe.core.group.state.PageCache;
import dev.stillframe.core.group.state.PageFiles;
import dev.stillframe.core.group.state.PageWriter;
import dev.stillframe.core.group.state.ResidentKeys;
import dev.stillframe.core.group.state.Scrub;
import dev.stillframe.core.group.state.SharedPast;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running replica's {@link StateFiles}. The replica's thread calls this, and the bulk worker does the work. */
public final class Checkpoints {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);

    /** An empty file, which tells a start that a page was found damaged. */
    private static final String REPAIR_NOTE = "repair-due";

    /** A state this small loads in half a second, which costs less than starting with a cold cache. */
    private static final long LOADED_AT_ONCE_BYTES = 64 << 20;

    /** With more damaged ranges than this, a replica copies its whole state. */
    private static final int MOST_DAMAGED_RANGES = 100;

    private record Save(Checkpoint checkpoint, boolean scrub, Runnable durable) {}

    private final Settings settings;
    private final Disk disk;
    private final Worker worker;
    private final PageCache cache;
    private final StateFiles files;
    private final ToLongFunction<Snapshot> discardsIn;

    /** What begins each save. The first is running. A replica starts no periodic save while {@link #isSaving}, so few wait. */
    private final ArrayDeque<Runnable> saves = new ArrayDeque<>();

    /** The last one that was saved, with none of its state in memory. */
    private @Nullable Checkpoint last;

    private SharedPast sound = SharedPast.NONE;
    private boolean foundDamaged;
    private boolean compacting;
    private long compactedHeight = -1;

    /** As of the last state that was loaded, or whose save has begun. The worker writes it. */
    private volatile long discards;

    /** @param discardsIn a number that changes whenever data has been deleted that must not stay in the page files */
    public Checkpoints(Settings settings, Host host, ResidentKeys resident, ToLongFunction<Snapshot> discardsIn) {
        this.discardsIn = discardsIn;
        this.settings = settings;
        disk = host.disk();
        worker = host.bulkWorker();
        cache = new PageCache(settings::pageCacheBytes, resident, this::noteDamage);
        files = new StateFiles(disk, cache, Math.max(1, settings.limits().get(Limit.CHECKPOINT_BYTES) / 8));
        cache.spillTo(files.pages, host.diskLease(), !hasPeers());
    }

    public PageCache cache() {
        return cache;
    }

    /** Only what any thread may call of them is for the replica. */
    public PageFiles pages() {
        return files.pages;
    }

    /**
     * The last checkpoint that was saved. Blocks, for about as long at any size. If {@link #wasFoundDamaged}, its state has only
     * its hash.
     */
    public @Nullable Checkpoint recover() throws IOException {
        Checkpoint saved = files.open();
        setLast(saved);
        foundDamaged = saved != null && hasPeers() && disk.list().contains(REPAIR_NOTE);
        if (foundDamaged) {
            return saved;
        }
        forgetDamage();
        try {
            return saved == null ? null : DiskWaits.allowed(() -> load(saved));
        } catch (DamagedPage e) {
            LOG.warn("The checkpoint is damaged: {}", e.getMessage());
            foundDamaged = hasPeers();
            if (!foundDamaged) {
                files.forget();
                setLast(null);
            }
            return last;
        }
    }

    /**
     * Deletes the files that {@link #recover} did without. Only a log that goes on from what it found can show that they are not needed, so
     * this comes after the log is opened, and not at all if the replica is blank. Blocks.
     */
    public void deleteSuperseded() throws IOException {
        files.deleteSuperseded();
    }

    /** In place of {@link #recover}: deletes whatever state the disk has. */
    public void clear(Runnable done) {
        worker.submit(
                () -> {
                    files.deleteAll();
                    return done;
                },
                Runnable::run);
    }

    /** Closes its files once the worker is done with them, and deletes them unless they are kept. No save may be under way. */
    public void close(boolean keep, Runnable done) {
        worker.submit(
                () -> {
                    files.close();
                    if (!keep) {
                        files.deleteAll();
                    }
                    return done;
                },
                Runnable::run);
    }

    /** Whether the replica must repair the state that it recovered from a peer's, before it uses any of it. */
    public boolean wasFoundDamaged() {
        return foundDamaged;
    }

    /** Opens the last one that was saved again, on the worker. No save may be under way. */
    public void reload(Consumer<Optional<Checkpoint>> done) {
        Optional<Checkpoint> saved = Optional.ofNullable(last);
        worker.submit(() -> saved.map(this::load), done);
    }

    /** Saves a state that came from a peer, and opens it for the replica to go on from. */
    public void install(Checkpoint copied, Consumer<Checkpoint> opened) {
        save(
                copied,
                false,
                () -> worker.submit(
                        () -> {
                            forgetDamage();
                            return load(copied);
                        },
                        opened));
    }

    /**
     * Saves run in order, and the last one wins whatever its height.
     *
     * @param scrub whether to hash each page again as it is written, for a replica that has no peer to repair it from
     */
    public void save(Checkpoint checkpoint, boolean scrub, Runnable durable) {
        enqueue(() -> begin(new Save(checkpoint, scrub, durable)));
    }

    /** Writes the pages of a state that is not certified, only so that they can be evicted. A start deletes them. */
    public void spill(Snapshot state, long height) {
        enqueue(() -> worker.submit(() -> files.pages.beginSpill(state, height, !hasPeers()), this::spillMore));
    }

    public boolean isSaving() {
        return !saves.isEmpty();
    }

    /** Whether a save of this state would begin to rid the page files of discarded data. */
    public boolean hasNewDiscards(Snapshot state) {
        return discardsIn.applyAsLong(state) != discards;
    }

    /** The height of the last one that was saved, or -1. */
    public long savedHeight() {
        return last == null ? -1 : last.height();
    }

    /** Checks every page of the last one, so that the next copy from a peer replaces those that are damaged. No save may be under way. */
    public void inspect(Runnable done) {
        inspect(savedTree(), 0, new ArrayList<>(), done);
    }

    /** What {@link #inspect} has found left of the last one, or null if that is too little. */
    public @Nullable PinnedState pinRemains() {
        return last == null || sound.height() < 0 ? null : new PinnedState(last, () -> 0, 0, sound.damaged());
    }

    /** Whether {@link #compact} would free room. It cannot move a page that is damaged. */
    public boolean isWorthCompacting() {
        return savedHeight() != compactedHeight
                && sound.equals(new SharedPast(savedHeight(), List.of()))
                && files.pages.areLoose();
    }

    /**
     * Saves the last one again and again, until its files hold only its own pages. A peer's state then fits beside it, however much
     * of that differs. No save may be under way.
     */
    public void compact() {
        Snapshot tree = savedTree();
        compacting = true;
        compactedHeight = savedHeight();
        enqueue(() -> worker.submit(
                () -> {
                    files.pages.condemnFilesBefore(tree);
                    return tree;
                },
                _ -> dequeue(this::compactMore)));
    }

    public boolean isCompacting() {
        return compacting;
    }

    private void compactMore() {
        compacting = files.pages.hasCondemnedFiles();
        if (compacting) {
            save(Objects.requireNonNull(last), false, this::compactMore);
        }
    }

    /** For the worker. */
    StateFiles files() {
        return files;
    }

    /** What a peer need not send. */
    SharedPast sound() {
        return sound;
    }

    Snapshot savedTree() {
        return last == null ? Snapshot.EMPTY : last.state();
    }

    private void inspect(Snapshot tree, int chunk, List<KeyRange> lost, Runnable done) {
        if (chunk < Chunks.count(tree) && lost.size() <= MOST_DAMAGED_RANGES) {
            worker.submit(() -> Scrub.of(tree, chunk).lost(), more -> {
                lost.addAll(more);
                inspect(tree, chunk + 1, lost, done);
            });
            return;
        }
        sound = lost.size() > MOST_DAMAGED_RANGES ? SharedPast.NONE : new SharedPast(savedHeight(), lost);
        done.run();
    }

    private Checkpoint load(Checkpoint saved) {
        Snapshot state = files.pages.savedState();
        discards = discardsIn.applyAsLong(state);
        if (cache.hasRoomForAllOf(state) && state.bytes() <= LOADED_AT_ONCE_BYTES) {
            var _ = cache.warm(state, KeyRange.ALL.from(), Long.MAX_VALUE);
        }
        return new Checkpoint(saved.height(), saved.header(), state);
    }

    private void setLast(@Nullable Checkpoint saved) {
        last = saved;
        sound = new SharedPast(savedHeight(), List.of());
    }

    private void begin(Save save) {
        worker.submit(() -> writerFor(save), writer -> goOn(save, writer));
    }

    private PageWriter writerFor(Save save) throws IOException {
        long count = discardsIn.applyAsLong(save.checkpoint().state());
        if (count != discards) {
            discards = count;
            files.pages.condemnFilesBefore(save.checkpoint().state());
        }
        return files.beginSave(save.checkpoint(), save.scrub());
    }

    private void goOn(Save save, PageWriter writer) {
        Checkpoint checkpoint = save.checkpoint();
        worker.<Optional<Snapshot>>submit(
                () -> files.saveSlice(checkpoint, writer) ? Optional.of(files.pages.savedTree()) : Optional.empty(),
                tree -> tree.ifPresentOrElse(
                        saved -> finish(save, new Checkpoint(checkpoint.height(), checkpoint.header(), saved)),
                        () -> goOn(save, writer)));
    }

    private void finish(Save save, Checkpoint saved) {
        setLast(saved);
        dequeue(save.durable());
    }

    private void spillMore(PageWriter writer) {
        worker.submit(() -> files.pages.spillSlice(writer), done -> {
            if (done) {
                dequeue(() -> {});
            } else {
                spillMore(writer);
            }
        });
    }

    private void enqueue(Runnable beginning) {
        saves.add(beginning);
        if (saves.size() == 1) {
            beginning.run();
        }
    }

    private void dequeue(Runnable callback) {
        saves.remove();
        Runnable next = saves.peek();
        callback.run();
        if (next != null) {
            next.run();
        }
    }

    private boolean hasPeers() {
        return !settings.isSoleVoter();
    }

    /** Runs on the thread that met the damage. The note need not be durable: without it, the page is only met again. */
    private boolean noteDamage() {
        try {
            if (hasPeers()) {
                disk.open(REPAIR_NOTE).close();
            }
            return hasPeers();
        } catch (IOException _) {
            return false;
        }
    }

    private void forgetDamage() throws IOException {
        if (disk.list().contains(REPAIR_NOTE)) {
            disk.delete(REPAIR_NOTE);
            disk.syncFolder();
        }
    }
}
