package dev.stillframe.core.group.work;

import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Marks the stretches of one job in which it runs service code. A job can be given up only inside one. So whatever it has
 * changed outside them is whole, and the replica's thread may take that over.
 */
public final class Guard {
    /** One stretch. Each is a new object, so that a watcher can tell a long one from many short ones. */
    static final class Stretch {
        final Subject subject;
        final Catalog catalog;

        Stretch(Subject subject, Catalog catalog) {
            this.subject = subject;
            this.catalog = catalog;
        }
    }

    /** Unwinds a job that has come back after it was given up. */
    static final class GivenUp extends RuntimeException {
        GivenUp() {
            super(null, null, false, false);
        }
    }

    /** Service code, which may change nothing that outlives it but through its result. */
    @FunctionalInterface
    public interface Work<T> {
        T run() throws Refusal;
    }

    private final AtomicReference<@Nullable Stretch> current = new AtomicReference<>();

    public <T> T run(Subject subject, Catalog catalog, Work<T> work) throws Refusal {
        var stretch = new Stretch(subject, catalog);
        current.set(stretch);
        try {
            return work.run();
        } finally {
            leave(stretch);
        }
    }

    @Nullable
    Stretch current() {
        return current.get();
    }

    /** Fails if the job has left that stretch meanwhile. */
    boolean giveUp(Stretch stretch) {
        return current.compareAndSet(stretch, null);
    }

    private void leave(Stretch stretch) {
        if (!current.compareAndSet(stretch, null)) {
            throw new GivenUp();
        }
    }
}
