package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.archive.Archive;
import dev.stillframe.core.updates.archive.ArchiveRefusal;
import dev.stillframe.core.updates.archive.Archiver;
import dev.stillframe.core.updates.archive.AskArchive;
import dev.stillframe.core.updates.archive.Base;
import dev.stillframe.core.updates.archive.Surroundings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs an {@link Archiver} against a real cluster. */
public final class ArchiveRun implements Surroundings {
    private static final String BASE_DRAFT = Archiver.DRAFT + "base";

    /** Longer than the archiver waits for any answer. */
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private static final Duration REFRESH_PAUSE = Duration.ofMillis(500);
    private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(1);

    /** Shorter than it takes to replace every node, after which none that it knows could tell of the new ones. */
    private static final Duration GLANCE_INTERVAL = Duration.ofSeconds(1);

    /** The cluster's folder, with the nodes that the cluster itself last named. */
    private record Contact(ClusterFolder cluster, AdminClient admin) {}

    private final Path path;
    private final ArchiveDisk disk;
    private final Consumer<String> log;
    private final ScheduledExecutorService thread = daemon("archive");
    private final ScheduledExecutorService baseThread = daemon("bases");
    private final ScheduledExecutorService sideThread = daemon("retention");
    private final ScheduledExecutorService rosterThread = daemon("roster");
    private final CompletableFuture<Void> end = new CompletableFuture<>();
    private final AtomicBoolean refreshing = new AtomicBoolean();
    private volatile Contact contact;

    /** A node that has answered since the last glance, or -1. */
    private final AtomicInteger answered = new AtomicInteger(-1);

    private ArchiveRun(ClusterFolder cluster, Path path, Consumer<String> log) {
        this.path = path;
        this.disk = new ArchiveDisk(path);
        this.log = log;
        this.contact = new Contact(cluster, new AdminClient(cluster));
    }

    /** Ends only by throwing: if its thread is interrupted, or the folder is not this cluster's to use. */
    public static void keep(ClusterFolder cluster, Path path, Duration keep, Duration baseEvery, Consumer<String> log) {
        var run = new ArchiveRun(cluster.requireUpgraded(), path, log);
        try (FolderLock lock = FolderLock.tryToTake(DataFolder.createDurably(path))) {
            if (lock == null) {
                throw new ClusterException("another command is writing to it");
            }
            if (!new Archive(run.disk).exists() && !run.disk.list().stream().allMatch(ArchiveRun::isHarmless)) {
                throw new ClusterException("it is neither empty nor an archive");
            }
            run.deleteBaseDraft();
            run.run(new Archiver(run, run.disk, keep, baseEvery));
        } catch (IOException | ExecutionException | InterruptedException | ArchiveRefusal | ClusterException e) {
            throw ClusterException.of("cannot keep an archive in " + path, e);
        } finally {
            run.contact.admin().close();
        }
    }

    private static boolean isHarmless(String file) {
        return file.startsWith(Archiver.DRAFT) || file.equals("lost+found");
    }

    private void run(Archiver archiver) throws ExecutionException, InterruptedException {
        try {
            after(0, () -> {
                try {
                    archiver.start();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            var _ = rosterThread.scheduleWithFixedDelay(
                    this::refreshTopology, 0, REFRESH_INTERVAL.toSeconds(), TimeUnit.SECONDS);
            runOn(rosterThread, 0, this::glance);
            end.get();
        } finally {
            List.of(thread, baseThread, sideThread, rosterThread).forEach(ScheduledExecutorService::shutdownNow);
        }
    }

    @Override
    public long monotonicMicros() {
        return System.nanoTime() / 1000;
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public void after(long micros, Runnable action) {
        runOn(thread, micros, action);
    }

    @Override
    public Topology topology() {
        return contact.cluster().config().topology();
    }

    @Override
    public void refreshTopology() {
        if (!refreshing.getAndSet(true)) {
            runOn(rosterThread, 0, () -> {
                refresh();
                runOn(rosterThread, REFRESH_PAUSE.toNanos() / 1000, () -> refreshing.set(false));
            });
        }
    }

    private void glance() {
        int node = answered.getAndSet(-1);
        Contact known = contact;
        try {
            if (node >= 0
                    && StaleFile.knowsMore(
                            known.admin().rosterOf(node),
                            known.cluster().config().roster())) {
                refreshTopology();
            }
        } catch (ClusterException _) {
            refreshTopology();
        }
        runOn(rosterThread, GLANCE_INTERVAL.toNanos() / 1000, this::glance);
    }

    /** The folder may have new keys by now, and the nodes may know of changes that it lacks. */
    private void refresh() {
        Contact old = contact;
        try {
            ClusterFolder file = ClusterFolder.open(old.cluster().path());
            ClusterConfig known = file.config()
                    .with(file.config().roster().merge(old.cluster().config().roster()));
            AdminClient admin = new AdminClient(file).with(known);
            contact = new Contact(new ClusterFolder(file.path(), known), admin);
            runOn(rosterThread, TIMEOUT.toNanos() / 1000, old.admin()::close);
            ClusterConfig told = known.with(admin.rostersStillGivenBy(admin.survey(known.processes())).stream()
                    .reduce(known.roster(), Roster::merge));
            contact = new Contact(new ClusterFolder(file.path(), told), admin.with(told));
            if (StaleFile.knowsMore(told.roster(), file.config().roster())) {
                store(file, told.roster());
            }
        } catch (ClusterException e) {
            say("cannot find out whether the cluster's nodes have changed: " + ClusterException.reason(e));
        }
    }

    /** Its next start has only the file to go by. */
    private void store(ClusterFolder file, Roster told) {
        var _ = StaleFile.mend(file);
        if (StaleFile.knowsMore(told, ClusterFolder.open(file.path()).config().roster())) {
            say("cannot bring " + file.path().resolve(ClusterFile.NAME)
                    + " up to date, so a restart may not find the cluster. Run `stillframe config --save` there");
        }
    }

    @Override
    public void ask(int node, AskArchive ask, Consumer<Response> done) {
        AdminClient admin = contact.admin();
        String request = "/v1/admin/archive?behind_ms=" + ask.progress().behindMs() + "&failed_bases="
                + ask.progress().failedBases() + (ask.after() == AskArchive.FRAME ? "" : "&after=" + ask.after())
                + queryOf(ask.saved());
        Thread.startVirtualThread(() -> {
            try {
                var answer = new Answer(admin.bytes(node, request, TIMEOUT));
                answered.set(node);
                after(0, () -> done.accept(answer));
            } catch (ClusterException e) {
                after(0, () -> done.accept(new Failure(Code.UNAVAILABLE, ClusterException.reason(e))));
            }
        });
    }

    /** Release 0.6.0 refuses these parameters. */
    private String queryOf(AskArchive.@Nullable Saved saved) {
        return saved == null || contact.cluster().config().roster().version() < Version.SEVEN
                ? ""
                : "&saved_of=" + URLEncoder.encode(saved.cluster(), StandardCharsets.UTF_8) + "&saved_stamp="
                        + saved.stamp();
    }

    @Override
    public void takeBase(long series, Consumer<Base> done, Consumer<String> failed) {
        runOn(baseThread, 0, () -> {
            try {
                Base base = takeBase(series);
                after(0, () -> done.accept(base));
            } catch (IOException | UncheckedIOException | ClusterException e) {
                after(0, () -> failed.accept(ClusterException.reason(e)));
            }
        });
    }

    private Base takeBase(long series) throws IOException {
        deleteBaseDraft();
        try {
            Backup backup = BackupRun.take(contact.cluster(), path.resolve(BASE_DRAFT));
            backup.finish();
            var base = new Base(series, backup.frame());
            disk.rename(BASE_DRAFT, base.folder());
            disk.syncFolder();
            return base;
        } finally {
            deleteBaseDraft();
        }
    }

    private void deleteBaseDraft() {
        if (Files.exists(path.resolve(BASE_DRAFT))) {
            ClusterFolder.delete(path.resolve(BASE_DRAFT));
        }
    }

    @Override
    public void readWhole(Base base) throws IOException {
        try {
            Backup.open(path.resolve(base.folder())).requireSound();
        } catch (ClusterException e) {
            throw new IOException(ClusterException.reason(e), e);
        }
    }

    @Override
    public boolean has(String file) {
        return Files.exists(path.resolve(file));
    }

    @Override
    public void runAside(Runnable job) {
        runOn(sideThread, 0, job);
    }

    @Override
    public void say(String line) {
        log.accept(line);
    }

    @Override
    public void refuse(String why) {
        end.completeExceptionally(new ClusterException(why));
    }

    /** A job that throws ends the command, so that no part of it can die in silence. */
    private void runOn(ScheduledExecutorService executor, long micros, Runnable job) {
        Runnable watched = () -> {
            try {
                job.run();
            } catch (RuntimeException | Error e) {
                end.completeExceptionally(e);
            }
        };
        var _ = executor.schedule(watched, micros, TimeUnit.MICROSECONDS);
    }

    private static ScheduledExecutorService daemon(String name) {
        return new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    }
}
