package dev.stillframe.core.base.thread;

/**
 * The thread that made some state, and that alone may touch it. The check compares two fields, and stays on in production,
 * so that a race fails every time that its code runs, and not once in a million.
 */
public final class Owner {
    private static final ThreadLocal<Owner> CURRENT = ThreadLocal.withInitial(Owner::new);

    private Thread thread = Thread.currentThread();
    /** Whether its thread is standing in for another. */
    private boolean away;

    private Owner() {}

    /** What another thread would do. */
    @FunctionalInterface
    public interface Work<T, E extends Exception> {
        T run() throws E;
    }

    public static Owner current() {
        return CURRENT.get();
    }

    /** Makes the caller this owner. The last one must have stopped for it, and its writes must be visible. */
    public void take() {
        thread = Thread.currentThread();
        CURRENT.set(this);
    }

    /** For a simulation, which has one thread: runs work as another thread would, owning nothing that exists already. */
    public static <T, E extends Exception> T asAnother(Work<T, E> work) throws E {
        Owner own = current();
        own.away = true;
        CURRENT.set(new Owner());
        try {
            return work.run();
        } finally {
            CURRENT.set(own);
            own.away = false;
        }
    }

    /** @throws IllegalStateException unless the caller is this owner */
    public void check() {
        if (Thread.currentThread() != thread || away) {
            throw new IllegalStateException("state that thread '" + thread.getName() + "' owns was touched by "
                    + (away
                            ? "a worker's job"
                            : "thread '" + Thread.currentThread().getName() + "'"));
        }
    }
}
