package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.cluster.Faults.DiskFaults;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A vote counts as durable as soon as the jobs that were done together have returned. */
class FaultyDiskTest {
    private static final int GROUPS = 12;

    private final FaultyDisk disk = new FaultyDisk(new MemoryDisk());
    private final AtomicInteger ended = new AtomicInteger();

    @Test
    void jobsRunSideBySideAndAllHaveEndedOnReturn() throws IOException {
        var begun = new AtomicInteger();
        var allBegun = new CompletableFuture<Boolean>().orTimeout(30, TimeUnit.SECONDS);
        Worker.Job<?> job = () -> {
            if (begun.incrementAndGet() == GROUPS) {
                allBegun.complete(true);
            }
            allBegun.join();
            return ended.incrementAndGet();
        };

        disk.together(Collections.nCopies(GROUPS, job));

        assertThat(ended).hasValue(GROUPS);
    }

    @Test
    void aNeighboursFailedSyncIsThrownOnceTheOtherJobsHaveEnded() {
        var failing = new FaultyDisk(new MemoryDisk());
        failing.inject(new DiskFaults(0, false, true));
        disk.inject(new DiskFaults(50, false, false));

        assertThatThrownBy(() -> disk.together(List.of(syncOf(failing), syncOf(disk))))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("Input/output error");

        assertThat(ended).hasValue(1);
    }

    private Worker.Job<?> syncOf(FaultyDisk synced) {
        return () -> {
            synced.syncFolder();
            return ended.incrementAndGet();
        };
    }
}
