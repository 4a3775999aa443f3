package dev.stillframe.core.updates.propose;

import dev.stillframe.core.runtime.frame.Crowd;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/**
 * Asks for fewer blocks while a shared node's thread is short of time. That one thread takes every group's blocks through their
 * rounds, and halving them frees a sixth to a third of it. Each step is judged only by windows
 * that had one interval throughout, and the two limits are so far apart that no step calls for its own undoing.
 */
public final class Strain {
    private static final long WINDOW_MICROS = 500_000;

    private static final long SAMPLE_MICROS = 50_000;
    private static final int FULL_PERCENT = 88;
    private static final int STRAINED_PERCENT = 72;
    private static final int RELIEVED_PERCENT = 52;

    private static final int IDLE_PERCENT = 20;

    /** One is only a collection or a checkpoint. */
    private static final int WINDOWS_FOR_A_STEP = 2;

    private final Supplier<Crowd> cluster;
    private final ObjLongConsumer<Crowd> announce;

    private Crowd asked = Crowd.NONE;

    private long windowEndsAt;
    private long sampleAt;
    private int samples;
    private int percents;
    private Crowd during = Crowd.NONE;
    private boolean steady;
    private int strainedWindows;
    private int relievedWindows;

    /** {@code announce} tells the cluster of a crowd, for so many microseconds. */
    public Strain(Supplier<Crowd> cluster, ObjLongConsumer<Crowd> announce) {
        this.cluster = cluster;
        this.announce = announce;
    }

    public boolean wantsSample(long nowMicros) {
        return nowMicros >= sampleAt;
    }

    /** For a leader, which says how busy the busier of its own node and its reproducer's is. */
    public void sample(long nowMicros, int busyPercent) {
        Crowd present = cluster.get();
        steady &= present == during;
        sampleAt = nowMicros + SAMPLE_MICROS;
        samples++;
        percents += busyPercent;
        if (nowMicros >= windowEndsAt) {
            judge(percents / samples, present);
            beginWindow(nowMicros, present);
        }
        if (asked != Crowd.NONE) {
            announce.accept(asked, WINDOW_MICROS);
        }
    }

    private void beginWindow(long nowMicros, Crowd present) {
        windowEndsAt = nowMicros + WINDOW_MICROS;
        samples = 0;
        percents = 0;
        during = present;
        steady = true;
    }

    private void judge(int meanPercent, Crowd present) {
        // A thread that is full takes in updates so fitfully that no crowd may show.
        boolean full = meanPercent >= FULL_PERCENT;
        boolean strained = full || (steady && present != Crowd.NONE && meanPercent >= STRAINED_PERCENT);
        strainedWindows = strained ? strainedWindows + 1 : 0;
        relievedWindows = steady && present == asked && meanPercent < RELIEVED_PERCENT ? relievedWindows + 1 : 0;
        if (strainedWindows >= WINDOWS_FOR_A_STEP) {
            strainedWindows = 0;
            asked = full ? Crowd.JAMMED : present.denser();
        } else if (relievedWindows >= WINDOWS_FOR_A_STEP || meanPercent < IDLE_PERCENT) {
            relievedWindows = 0;
            asked = asked.isDenserThan(Crowd.MEDIUM) ? asked.thinner() : Crowd.NONE;
        }
    }
}
