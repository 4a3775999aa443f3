package dev.stillframe.server.logging;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Lines on their way to an output that may block. A thread of its own writes them, and nobody else ever waits for that. */
final class LineQueue {
    private final Consumer<String> out;
    private final long mostChars;
    private final LongFunction<String> gap;

    /** The first is being written. */
    private final ArrayDeque<String> lines = new ArrayDeque<>();

    private long chars;
    private long dropped;

    /** {@code gap} makes the line that stands for a number of dropped ones. */
    LineQueue(Consumer<String> out, long mostChars, LongFunction<String> gap) {
        this.out = out;
        this.mostChars = mostChars;
        this.gap = gap;
    }

    void start() {
        Thread.ofPlatform().name("lines").daemon().start(this::write);
    }

    /** A line that there is no room for is dropped. */
    synchronized void add(String line) {
        if (chars >= mostChars) {
            dropped++;
        } else {
            append(line);
        }
    }

    /** Waits until all is written, but for no longer than this. */
    synchronized void flush(Duration patience) {
        long endNanos = System.nanoTime() + patience.toNanos();
        try {
            while (!lines.isEmpty() && endNanos - System.nanoTime() > 0) {
                wait(Math.max(1, (endNanos - System.nanoTime()) / 1_000_000));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void append(String line) {
        lines.add(line);
        chars += line.length();
        notifyAll();
    }

    private void write() {
        try {
            while (true) {
                out.accept(awaitLine());
                written();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized String awaitLine() throws InterruptedException {
        while (lines.isEmpty()) {
            wait();
        }
        return lines.element();
    }

    private synchronized void written() {
        chars -= lines.remove().length();
        if (dropped > 0 && chars < mostChars) {
            append(gap.apply(dropped));
            dropped = 0;
        }
        notifyAll();
    }
}
