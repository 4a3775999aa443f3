package dev.stillframe.core.reads.read;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Work that any thread leaves for one other. Each piece belongs to a read that has been admitted, which bounds their
 * number. The owner is woken once, however many pieces come before it looks.
 */
final class Mailbox {
    private final Queue<Runnable> letters = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean woken = new AtomicBoolean();
    private final Runnable wake;

    Mailbox(Runnable wake) {
        this.wake = wake;
    }

    void post(Runnable letter) {
        letters.add(letter);
        if (!woken.get() && !woken.getAndSet(true)) {
            wake.run();
        }
    }

    /** Until it is drained, no more letters will wake the owner. */
    boolean hasLetters() {
        return woken.get();
    }

    /** Runs what has come, on the owner's thread. */
    void drain() {
        if (woken.get()) {
            woken.set(false);
            for (Runnable letter = letters.poll(); letter != null; letter = letters.poll()) {
                letter.run();
            }
        }
    }
}
