package dev.stillframe.core.reads.watch;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.TreeSet;

/** Which of a lane's streams moves next. Each is in every one of its collections at most once. */
final class Agenda {
    private static final long NEVER = Long.MAX_VALUE;

    private final TreeSet<WatchStream> byTime = new TreeSet<>(
            Comparator.<WatchStream>comparingLong(stream -> stream.dueAt).thenComparingLong(stream -> stream.number));
    private final TreeSet<WatchStream> byFrame =
            new TreeSet<>(Comparator.<WatchStream>comparingLong(stream -> stream.dueFrame)
                    .thenComparingLong(stream -> stream.number));
    private final ArrayDeque<WatchStream> due = new ArrayDeque<>();

    /** The next steps of moves that have waited for something. */
    private final ArrayDeque<Runnable> resumed = new ArrayDeque<>();

    /** Has a stream woken at a time, or once the stable frame has reached a frame. Either may be {@link Long#MAX_VALUE}. */
    void set(WatchStream stream, long atMicros, long frame) {
        if (stream.dueAt != atMicros) {
            byTime.remove(stream);
            stream.dueAt = atMicros;
            if (atMicros != NEVER) {
                byTime.add(stream);
            }
        }
        if (stream.dueFrame != frame) {
            byFrame.remove(stream);
            stream.dueFrame = frame;
            if (frame != NEVER) {
                byFrame.add(stream);
            }
        }
    }

    /** Wakes so many at most. Each then sets another time and frame. */
    void wake(long now, long stableFrame, int most) {
        for (int left = most; left > 0 && !byFrame.isEmpty() && byFrame.first().dueFrame <= stableFrame; left--) {
            byFrame.first().wake();
        }
        for (int left = most; left > 0 && nextAt() <= now; left--) {
            byTime.first().wake();
        }
    }

    long nextAt() {
        return byTime.isEmpty() ? NEVER : byTime.first().dueAt;
    }

    boolean awaitsFrame() {
        return !byFrame.isEmpty();
    }

    void queue(WatchStream stream, long now) {
        stream.queuedAt = now;
        due.add(stream);
    }

    boolean hasDue() {
        return !due.isEmpty();
    }

    WatchStream takeDue() {
        return due.remove();
    }

    /** For how long the next stream has waited for its turn. */
    long lagMicros(long now) {
        return due.isEmpty() ? 0 : now - due.element().queuedAt;
    }

    void resume(Runnable step) {
        resumed.add(step);
    }

    boolean hasResumed() {
        return !resumed.isEmpty();
    }

    Runnable takeResumed() {
        return resumed.remove();
    }
}
