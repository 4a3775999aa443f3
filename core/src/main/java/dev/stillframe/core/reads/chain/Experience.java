package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.reads.prefetch.Habit;
import dev.stillframe.core.reads.reuse.Form;
import dev.stillframe.core.reads.reuse.Reuse;
import org.jspecify.annotations.Nullable;

/** What one thread has learnt of one method. No answer depends on it. */
final class Experience {
    /** So many reads in a row may fall back before any is held back, since one miss says little. */
    private static final int FORGIVEN = 3;

    /** At most one read in 64 then runs twice, however many would fall back. */
    private static final int MOST_DOUBLINGS = 6;

    final ServiceMethod method;
    final Habit habit = new Habit();
    final DiskHabit onDisk = new DiskHabit();

    // Null where its results cannot be kept.
    final @Nullable Reusable asValue;
    final @Nullable Reusable asJson;

    /** Another, once compiled code seeks kept results in the place of their rows. The general engine must never have that one. */
    Habit compiledHabit = habit;

    private int fallbacks;
    private int pausedReads;

    /** {@code plansOutdated} hears when its callers should begin or cease to seek its results ahead. */
    Experience(ServiceMethod method, Reuse.@Nullable Scope scope, Encoder[] keyBuffers, Runnable plansOutdated) {
        this.method = method;
        this.asValue = Reusable.of(method, Form.VALUE, scope, keyBuffers, plansOutdated);
        this.asJson = Reusable.of(method, Form.JSON, scope, keyBuffers, () -> {});
    }

    /** Counts a read that begins at the method, and returns whether it should go straight to the general engine. */
    boolean isPaused() {
        if (pausedReads == 0) {
            return false;
        }
        pausedReads--;
        return true;
    }

    void succeeded() {
        fallbacks = Math.max(0, Math.min(fallbacks, FORGIVEN + 1) - 1);
    }

    void fellBack() {
        fallbacks = Math.min(fallbacks + 1, FORGIVEN + MOST_DOUBLINGS);
        pausedReads = (1 << Math.max(0, fallbacks - FORGIVEN)) - 1;
    }
}
