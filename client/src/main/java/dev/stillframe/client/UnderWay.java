package dev.stillframe.client;

import java.util.function.Supplier;

/** The calls that have begun. Closing waits for them, since one that was cut short could not say what became of it. */
final class UnderWay {
    private int calls;
    private boolean closed;

    <T> T during(Supplier<T> call) {
        begin();
        try {
            return call.get();
        } finally {
            end();
        }
    }

    /** Each call ends by its deadline, so an interrupt does not end the wait. It stays set. */
    synchronized void close() {
        closed = true;
        boolean interrupted = false;
        while (calls > 0) {
            try {
                wait();
            } catch (InterruptedException _) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void begin() {
        if (closed) {
            throw new IllegalStateException("the client is closed");
        }
        calls++;
    }

    private synchronized void end() {
        calls--;
        notifyAll();
    }
}
