package dev.stillframe.server.net;

/**
 * The thread that polls a loop, and that alone may touch its connections and the rest of its lane's state. It is to a lane what
 * {@code Owner} is to a replica, except that other threads ask who it is, and that it is appointed from outside.
 */
public final class LoopOwner {
    private volatile Thread thread = Thread.currentThread();

    Thread thread() {
        return thread;
    }

    void handTo(Thread next) {
        thread = next;
    }

    /**
     * Stays on in production. Netty would swallow the exception, so it is also reported as uncaught, which ends a node.
     *
     * @throws IllegalStateException unless the caller is this owner
     */
    public void check() {
        if (!Thread.currentThread().equals(thread)) {
            throw trespass("state that thread '" + thread.getName() + "' owns");
        }
    }

    /** Reports that the caller has touched what is not its own, and returns what it must throw. */
    public static IllegalStateException trespass(String what) {
        Thread caller = Thread.currentThread();
        var failure = new IllegalStateException(what + " was touched by thread '" + caller.getName() + "'");
        caller.getUncaughtExceptionHandler().uncaughtException(caller, failure);
        return failure;
    }
}
