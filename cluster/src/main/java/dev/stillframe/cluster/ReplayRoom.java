package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.updates.archive.Replay;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A temporary folder beside a command's target, in which a {@link Replay} keeps its states. */
final class ReplayRoom implements Replay.Room, Closeable {
    private static final int HEAP_FRACTION = 4;

    private final Path path;
    private final List<DataFolder> disks = new ArrayList<>();
    private final ExecutorService threads =
            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());

    ReplayRoom(Path target) throws IOException {
        Path named = target.toAbsolutePath().normalize();
        path = Files.createTempDirectory(
                DataFolder.createDurably(Objects.requireNonNullElse(named.getParent(), named)),
                named.getFileName() + ".unfinished-");
    }

    Path path() {
        return path;
    }

    @Override
    public Disk scratchFor(int group) throws IOException {
        disks.add(DataFolder.lock(path.resolve(Topology.groupName(group))));
        return disks.getLast();
    }

    @Override
    public long cacheBytes() {
        return Runtime.getRuntime().maxMemory() / HEAP_FRACTION;
    }

    @Override
    public void runAll(List<Runnable> jobs) {
        try {
            CompletableFuture.allOf(jobs.stream()
                            .map(job -> CompletableFuture.runAsync(job, threads))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Frees the room that the replay took, once that is closed. */
    void deleteStates() throws IOException {
        for (DataFolder disk : disks) {
            for (String file : disk.list()) {
                disk.delete(file);
            }
        }
    }

    @Override
    public void close() throws IOException {
        threads.close();
        for (DataFolder disk : disks) {
            disk.close();
        }
        ClusterFolder.delete(path);
    }
}
