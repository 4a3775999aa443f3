package dev.stillframe.core.updates.submit;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.work.Guard;
import dev.stillframe.core.group.work.ServiceJobs;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the updates that no lane has, on the service worker, and as many at a time as have gathered. */
final class Parser {
    /** One update, and what its parsing came to. */
    static final class Parsing {
        final Request request;
        final long deadlineAt;
        final Consumer<Parsing> done;
        final Runnable late;

        /** Whether {@link #late} has run. The replica's thread owns this, and the worker the fields below. */
        boolean expired;

        Catalog catalog = Catalog.EMPTY;

        @Nullable
        Parsed parsed;

        @Nullable
        Failure failure;

        Parsing(Request request, long deadlineAt, Consumer<Parsing> done, Runnable late) {
            this.request = request;
            this.deadlineAt = deadlineAt;
            this.done = done;
            this.late = late;
        }
    }

    /** A sweep for late updates looks at all of them, so two are this far apart. */
    private static final long SWEEP_MICROS = 4_000;

    private final Node node;
    private final ServiceJobs jobs;
    private final Catalogs catalogs;
    private List<Parsing> waiting = new ArrayList<>();
    private List<Parsing> running = List.of();
    private long firstDeadlineAt = Long.MAX_VALUE;
    private long bytes;

    Parser(Node node, ServiceJobs jobs, Catalogs catalogs) {
        this.node = node;
        this.jobs = jobs;
        this.catalogs = catalogs;
    }

    /** Calls {@code done}, or else {@code late} at the deadline, however long the worker is held up. */
    void add(Request request, long deadlineAt, Consumer<Parsing> done, Runnable late) {
        hold(HeapBytes.of(request.argument().length));
        waiting.add(new Parsing(request, deadlineAt, done, late));
        firstDeadlineAt = Math.min(firstDeadlineAt, deadlineAt);
    }

    int count() {
        return waiting.size() + running.size();
    }

    long bytes() {
        return bytes;
    }

    void turn() {
        if (count() == 0) {
            firstDeadlineAt = Long.MAX_VALUE;
        } else if (node.timers().isDue(firstDeadlineAt)) {
            expire();
        }
        if (running.isEmpty() && !waiting.isEmpty()) {
            running = waiting;
            jobs.submit(new Batch(waiting, catalogs.newest()));
            waiting = new ArrayList<>();
        }
    }

    /** Those that the worker has keep their room until it lets go of them. */
    private void expire() {
        firstDeadlineAt = Long.MAX_VALUE;
        for (Parsing update : Stream.concat(running.stream(), waiting.stream()).toList()) {
            if (update.deadlineAt > node.now()) {
                firstDeadlineAt = Math.min(firstDeadlineAt, Math.max(update.deadlineAt, node.now() + SWEEP_MICROS));
            } else if (!update.expired) {
                update.expired = true;
                update.late.run();
            }
        }
        waiting.stream().filter(update -> update.expired).forEach(this::release);
        waiting.removeIf(update -> update.expired);
        node.timers().wakeAt(firstDeadlineAt);
    }

    private void release(Parsing update) {
        hold(-HeapBytes.of(update.request.argument().length));
    }

    private void hold(long moreBytes) {
        bytes += moreBytes;
        node.memory().holds(Memory.Holder.UNPARSED, bytes);
    }

    private final class Batch implements ServiceJobs.Job<List<Parsing>> {
        private final List<Parsing> updates;
        private final Catalog catalog;
        private final long roomBytes = node.memory().largeBytes();
        private int next;

        Batch(List<Parsing> updates, Catalog catalog) {
            this.updates = updates;
            this.catalog = catalog;
        }

        @Override
        public List<Parsing> run(Guard guard) {
            for (; next < updates.size(); next++) {
                Parsing update = updates.get(next);
                Subject subject = Parsed.subjectOf(update.request);
                update.catalog = catalog;
                try {
                    if (!jobs.quarantine().check(subject, catalog)) {
                        throw Overload.LONG_CALLS.refusal(
                                "another node is still busy with this call of " + subject.path());
                    }
                    update.parsed = guard.run(
                            subject,
                            catalog,
                            () -> Parsed.within(roomBytes, update.request, catalog, node.limits(), node.group()));
                } catch (Refusal e) {
                    update.failure = e.failure();
                }
            }
            return updates;
        }

        @Override
        public void done(List<Parsing> parsed) {
            running = List.of();
            for (Parsing update : parsed) {
                release(update);
                if (!update.expired) {
                    update.done.accept(update);
                }
            }
        }

        @Override
        public void stalled() {
            jobs.submit(this);
        }
    }
}
