package dev.stillframe.cluster;

import dev.stillframe.core.across.backup.Pins;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.Header;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Saves a {@link Moment} each second, while a second thread takes the bases and deletes what is too old. All that it must remember is
 * in its last file, so it may be killed at any point.
 */
public final class ContinuousBackup {
    private static final long INTERVAL_NANOS = 1_000_000_000;
    private static final Duration TIDY_INTERVAL = Duration.ofMinutes(10);

    private final Path cluster;
    private final Archive archive;
    private final Duration baseEvery;
    private final Duration keep;
    private final Consumer<String> say;

    // The saving thread's. There are no headers before a series begins.
    private Map<Integer, Header> headers = Map.of();
    private long number = 1;
    private long series;
    private long frame;
    private long restorableFrame;

    private volatile @Nullable Moment last;
    private volatile Archive.@Nullable Base base;

    public ContinuousBackup(
            ClusterFolder cluster, Archive archive, Duration baseEvery, Duration keep, Consumer<String> say) {
        this.cluster = cluster.requireUpgraded().path();
        this.archive = archive;
        this.baseEvery = baseEvery;
        this.keep = keep;
        this.say = say;
    }

    /** Runs until its thread is interrupted. */
    public void run() {
        try (FolderLock lock = FolderLock.tryToTake(DataFolder.createDurably(archive.path()))) {
            if (lock == null) {
                throw new ClusterException("another backup is writing to " + archive.path());
            }
            if (!archive.exists()) {
                NewCluster.requireEmpty(archive.path());
            }
            DataFolder.createDurably(archive.blocks());
            resume();
            Thread bases = Thread.ofPlatform().name("bases").daemon().start(this::keepBases);
            try {
                follow();
            } finally {
                bases.interrupt();
            }
        } catch (IOException e) {
            throw ClusterException.of("cannot write a backup to " + archive.path(), e);
        }
    }

    private void resume() {
        List<Archive.Base> bases = archive.bases();
        if (!bases.isEmpty()) {
            base = bases.getLast();
            number = bases.getLast().series() + 1;
        }
        List<Moment> moments = archive.moments();
        if (!moments.isEmpty() && moments.getLast().number() + 1 >= number) {
            Moment saved = moments.getLast();
            number = saved.number() + 1;
            series = saved.series();
            frame = saved.frame();
            try {
                headers = MomentFile.check(archive.fileOf(saved));
                say.accept("going on from " + saved);
            } catch (ClusterException e) {
                beginAgain(e);
            }
        }
    }

    /** After any trouble it reads the cluster's file again, which may name other nodes or keys by then. */
    private void follow() {
        String trouble = "";
        while (isRunning()) {
            try (var puller = new BlockPuller(ClusterFolder.open(cluster))) {
                while (isRunning()) {
                    long began = System.nanoTime();
                    save(puller);
                    if (!trouble.isEmpty()) {
                        say.accept("saving again, from " + last);
                        trouble = "";
                    }
                    rest(INTERVAL_NANOS - (System.nanoTime() - began));
                }
            } catch (BlockPuller.Gap e) {
                beginAgain(e);
            } catch (ClusterException | IOException | MalformedException e) {
                if (!trouble.equals(ClusterException.reason(e))) {
                    trouble = ClusterException.reason(e);
                    say.accept("cannot save a moment, and will keep trying: " + trouble);
                }
                rest(INTERVAL_NANOS);
            }
        }
    }

    private void beginAgain(RuntimeException why) {
        say.accept("there is a gap from frame " + frame + " until a new base has been taken: " + why.getMessage());
        headers = Map.of();
    }

    private void save(BlockPuller puller) throws IOException {
        if (headers.isEmpty()) {
            headers = puller.newest();
            series = number;
            frame = headers.values().stream().mapToLong(Header::stamp).max().orElseThrow();
        }
        long next = puller.frameAfter(frame, headers.keySet());
        try (var file = new MomentFile(archive.path().resolve(".partial-blocks"))) {
            Map<Integer, Header> reached = puller.pull(headers, next, restorableFrame, file);
            var moment = new Moment(number, series, frame, next, Instant.ofEpochMilli(System.currentTimeMillis()));
            Path folder = file.finish(reached, archive.fileOf(moment));
            // The file has its name, so its number is taken even if the sync fails.
            headers = reached;
            frame = next;
            number++;
            DataFolder.sync(folder);
            last = moment;
            Archive.Base newest = base;
            restorableFrame = newest != null && newest.serves(moment) ? next : restorableFrame;
        }
    }

    /** A base is taken only once its series has a moment, so the blocks after it are being saved, however long the copy takes. */
    private void keepBases() {
        long tidyAt = System.nanoTime();
        while (isRunning()) {
            Moment moment = last;
            Archive.Base newest = base;
            try {
                if (moment != null
                        && (newest == null
                                || newest.series() != moment.series()
                                || (moment.frame() - newest.frame()) / 1000 >= baseEvery.toMillis())) {
                    takeBase(moment.series());
                    tidyAt = System.nanoTime();
                }
                if (moment != null && System.nanoTime() - tidyAt >= 0) {
                    archive.forgetBefore(moment.time().minus(keep));
                    tidyAt = System.nanoTime() + TIDY_INTERVAL.toNanos();
                }
            } catch (IOException | RuntimeException e) {
                say.accept("cannot renew the bases, and will try again: " + ClusterException.reason(e));
                rest(Pins.SILENCE_MICROS * 1000);
            }
            rest(INTERVAL_NANOS / 5);
        }
    }

    private void takeBase(long ofSeries) throws IOException {
        Path draft = archive.path().resolve(".partial-base");
        Archive.deleteBackup(draft);
        try {
            Backup backup = BackupRun.take(ClusterFolder.open(cluster), draft);
            backup.finish();
            var taken = new Archive.Base(ofSeries, backup.frame());
            Path folder = archive.folderOf(taken);
            Path parent = DataFolder.createDurably(Objects.requireNonNull(folder.getParent()));
            Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
            DataFolder.sync(parent);
            base = taken;
            say.accept("took the base " + folder);
        } finally {
            Archive.deleteBackup(draft);
        }
    }

    private static boolean isRunning() {
        return !Thread.currentThread().isInterrupted();
    }

    private static void rest(long nanos) {
        try {
            Thread.sleep(Duration.ofNanos(nanos));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
