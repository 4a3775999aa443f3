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
import org.jspecify.annotations.Nullable;

/** Parses the updates that no lane has, on the service worker, and as many at a time as have gathered. */
final class Parser {
    /** One update, and what its parsing came to. */
    static final class Parsing {
        final Request request;
        final Consumer<Parsing> done;
        Catalog catalog = Catalog.EMPTY;

        @Nullable
        Parsed parsed;

        @Nullable
        Failure failure;

        Parsing(Request request, Consumer<Parsing> done) {
            this.request = request;
            this.done = done;
        }
    }

    private final Node node;
    private final ServiceJobs jobs;
    private final Catalogs catalogs;
    private List<Parsing> waiting = new ArrayList<>();
    private int running;
    private long bytes;

    Parser(Node node, ServiceJobs jobs, Catalogs catalogs) {
        this.node = node;
        this.jobs = jobs;
        this.catalogs = catalogs;
    }

    void add(Request request, Consumer<Parsing> done) {
        hold(HeapBytes.of(request.argument().length));
        waiting.add(new Parsing(request, done));
    }

    int count() {
        return waiting.size() + running;
    }

    long bytes() {
        return bytes;
    }

    void turn() {
        if (running == 0 && !waiting.isEmpty()) {
            running = waiting.size();
            jobs.submit(new Batch(waiting, catalogs.newest()));
            waiting = new ArrayList<>();
        }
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
            running = 0;
            for (Parsing update : parsed) {
                hold(-HeapBytes.of(update.request.argument().length));
                update.done.accept(update);
            }
        }

        @Override
        public void stalled() {
            jobs.submit(this);
        }
    }
}
