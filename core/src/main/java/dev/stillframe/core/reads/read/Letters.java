package dev.stillframe.core.reads.read;

import java.util.ArrayList;
import java.util.List;

/** What a lane's thread has for the replica's. They leave together once a turn is over, and so wake it only once. */
final class Letters {
    private final Reads reads;
    private List<Runnable> letters = new ArrayList<>();

    Letters(Reads reads) {
        this.reads = reads;
    }

    void add(Runnable letter) {
        letters.add(letter);
    }

    void send() {
        if (!letters.isEmpty()) {
            List<Runnable> sent = letters;
            letters = new ArrayList<>();
            reads.post(() -> sent.forEach(Runnable::run));
        }
    }
}
