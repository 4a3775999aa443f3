package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.wire.Encoder;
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

    private static final int MOST_BYTES_OF_INQUIRY = 4096;
    private static final int MOST_INQUIRIES = 32;
    private static final long INQUIRY_GAP_MICROS = 100_000;

    private record Sample<T>(T read, long at) {}

    private final Node node;
    private final int leastStride;
    private final ArrayDeque<Sample<Request>> samples = new ArrayDeque<>();
    private final ArrayDeque<Sample<Inquiry>> inquiries = new ArrayDeque<>();

    /** The reads of each of the last few seconds. */
    private final long[] counts = new long[SECONDS];

    private long second;
    private long keepsFrom = Long.MIN_VALUE;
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
        if (node.now() >= keepsFrom
                && read.consistency() == Consistency.FRAME
                && !read.proof()
                && !read.trace()
                && bytesOf(read) <= MOST_BYTES_EACH) {
            samples.add(new Sample<>(read.withoutToken(), node.now()));
            if (samples.size() > Samples.MOST) {
                samples.remove();
            }
        }
    }

    void offer(Inquiry inquiry) {
        if (node.now() >= keepsFrom
                && (inquiries.isEmpty() || node.now() - inquiries.getLast().at() >= INQUIRY_GAP_MICROS)
                && !inquiry.hasMoved()
                && inquiry.argumentBytes() <= MOST_BYTES_OF_INQUIRY
                && sizeOf(inquiry) <= MOST_BYTES_OF_INQUIRY) {
            inquiries.add(new Sample<>(inquiry, node.now()));
            if (inquiries.size() > MOST_INQUIRIES) {
                inquiries.remove();
            }
        }
    }

    private static int bytesOf(Request read) {
        return read.service().length() + read.method().length() + read.caller().length() + read.argument().length;
    }

    private static int sizeOf(Inquiry inquiry) {
        var written = new Encoder();
        inquiry.write(written);
        return written.size();
    }

    /** The reads in its busiest recent second, or 0 if it has had so few that cold code could take them. */
    long busyRate() {
        expire();
        return Arrays.stream(counts).sum() >= (long) SECONDS * node.host().leastBusyReadsPerSecond() ? peak() : 0;
    }

    /** Whether it has had reads in each of the last few seconds. */
    boolean isSteady() {
        expire();
        return Arrays.stream(counts).filter(count -> count > 0).count() >= SECONDS - 1;
    }

    int size() {
        return samples.size();
    }

    /** None, unless the node is busy. */
    Samples ifBusy() {
        long rate = busyRate();
        return rate == 0 ? Samples.NONE : new Samples(list(), inquiries(), rate);
    }

    /** After a deployment. The old release still answers reads for as long as its frames are within the staleness limit. */
    void forget() {
        keepsFrom = node.now() + node.limits().micros(Limit.STALENESS_MS);
        samples.clear();
        inquiries.clear();
    }

    void expire() {
        long current = node.now() / 1_000_000;
        for (long past = Math.max(second, current - SECONDS); past < current; past++) {
            counts[(int) ((past + 1) % SECONDS)] = 0;
        }
        second = current;
        expire(samples);
        expire(inquiries);
    }

    private void expire(ArrayDeque<? extends Sample<?>> samples) {
        while (!samples.isEmpty() && node.now() - samples.element().at() > KEPT_MICROS) {
            samples.remove();
        }
    }

    List<Request> list() {
        return samples.stream().map(Sample::read).toList();
    }

    List<Inquiry> inquiries() {
        return inquiries.stream().map(Sample::read).toList();
    }

    private long peak() {
        long most = 0;
        for (long count : counts) {
            most = Math.max(most, count);
        }
        return most;
    }
}
