package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * A sample of the plain, short reads that this node has answered, or had no room for, and how many it gets. It holds callers'
 * arguments, so none is kept for long, or across a deployment, which may erase data. For the replica's thread.
 */
final class RecentReads {
    static final long KEPT_MICROS = 300_000_000;

    private static final int MOST_BYTES_EACH = 512;
    private static final int SAMPLES_PER_SECOND = 100;
    private static final int SAMPLES_WHILE_BARELY_BUSY = 25;
    private static final int SECONDS = 10;

    private record Sample(Request read, long at) {}

    private final Node node;
    private final int leastStride;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    /** The reads of each of the last few seconds. */
    private final long[] counts = new long[SECONDS];

    private long second;
    private volatile int stride;

    RecentReads(Node node) {
        this.node = node;
        this.leastStride = Math.ceilDiv(node.host().leastBusyReadsPerSecond(), SAMPLES_WHILE_BARELY_BUSY);
        this.stride = leastStride;
    }

    /** Any thread: a lane offers one read in this many. */
    int stride() {
        return stride;
    }

    void offer(Request read, int standsFor) {
        expire();
        counts[(int) (second % SECONDS)] += standsFor;
        stride = Math.clamp(peak() / SAMPLES_PER_SECOND, leastStride, Integer.MAX_VALUE);
        if (read.consistency() == Consistency.FRAME
                && !read.proof()
                && !read.trace()
                && read.argument().length + read.caller().length() <= MOST_BYTES_EACH) {
            samples.add(new Sample(read.withoutToken(), node.now()));
            if (samples.size() > Samples.MOST) {
                samples.remove();
            }
        }
    }

    /** The reads in its busiest recent second, or 0 if it has had so few that cold code could take them. */
    long busyRate() {
        expire();
        return Arrays.stream(counts).sum() >= (long) SECONDS * node.host().leastBusyReadsPerSecond() ? peak() : 0;
    }

    /** None, unless the node is busy. */
    Samples ifBusy() {
        long rate = busyRate();
        return rate == 0 ? Samples.NONE : new Samples(list(), rate);
    }

    void forget() {
        samples.clear();
    }

    void expire() {
        long current = node.now() / 1_000_000;
        for (long past = Math.max(second, current - SECONDS); past < current; past++) {
            counts[(int) ((past + 1) % SECONDS)] = 0;
        }
        second = current;
        while (!samples.isEmpty() && node.now() - samples.element().at() > KEPT_MICROS) {
            samples.remove();
        }
    }

    List<Request> list() {
        return samples.stream().map(Sample::read).toList();
    }

    private long peak() {
        long most = 0;
        for (long count : counts) {
            most = Math.max(most, count);
        }
        return most;
    }
}
