package dev.stillframe.core.reads.kept;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.node.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Gathers what is to be done to the files, and has a worker do it, one job at a time. No failure of theirs stops the node. */
final class Writes {
    private static final int MOST_KEPT_BUFFER_BYTES = 2 << 20;
    private static final long MOST_WAITING_BYTES = 256 << 10;

    interface Step {
        void run(Encoder buffer) throws IOException;
    }

    sealed interface Outcome {}

    record Done() implements Outcome {}

    record Measured(long freeBytes) implements Outcome {}

    record Failed(IOException cause) implements Outcome {}

    private final Node node;
    private final Disk disk;
    private final List<RowsFile> unclosed = new ArrayList<>();

    /** A name stays here until a job has deleted it. */
    private final Set<String> condemned = new TreeSet<>();

    private Encoder buffer = new Encoder();
    private boolean busy;
    private long expectedBytes;

    Writes(Node node) {
        this.node = node;
        this.disk = node.host().disk();
    }

    boolean isBusy() {
        return busy;
    }

    boolean hasDeletions() {
        return !condemned.isEmpty();
    }

    /** Hears of a block that waits to be written. */
    void expect(long bytes) {
        expectedBytes += bytes;
    }

    /** Whether so much has come since this last returned true that it should not wait for the usual time. */
    boolean takeUrgency() {
        boolean urgent = expectedBytes >= MOST_WAITING_BYTES;
        expectedBytes = urgent ? 0 : expectedBytes;
        return urgent;
    }

    /** The next job does it before any of its steps. */
    void delete(String name) {
        condemned.add(name);
    }

    void close(RowsFile file) {
        unclosed.add(file);
    }

    void submit(List<Step> steps, boolean measures, Consumer<Outcome> done) {
        List<RowsFile> closing = List.copyOf(unclosed);
        List<String> deleting = List.copyOf(condemned);
        unclosed.clear();
        condemned.clear();
        busy = true;
        node.host().keepWorker().submit(() -> run(closing, deleting, steps, measures), outcome -> {
            busy = false;
            if (outcome instanceof Failed) {
                condemned.addAll(deleting);
            }
            done.accept(outcome);
        });
    }

    /** On the worker. */
    private Outcome run(List<RowsFile> closing, List<String> deleting, List<Step> steps, boolean measures) {
        try {
            closing.forEach(RowsFile::close);
            for (String name : deleting) {
                disk.delete(name);
            }
            if (!deleting.isEmpty()) {
                disk.syncFolder();
            }
            for (Step step : steps) {
                step.run(buffer);
            }
            buffer = buffer.buffer().length > MOST_KEPT_BUFFER_BYTES ? new Encoder() : buffer;
            return measures ? new Measured(disk.capacityBytes() - disk.fileBytes()) : new Done();
        } catch (IOException e) {
            return new Failed(e);
        }
    }
}
