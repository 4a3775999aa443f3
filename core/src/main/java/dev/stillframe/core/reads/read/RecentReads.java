package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import java.util.ArrayDeque;
import java.util.List;

/** A sample of the plain, short reads that this node has answered, or had no room for. For the replica's thread. */
final class RecentReads {
    /** A lane offers one read in this many. */
    static final int ONE_IN = 256;

    /** And of those that it turns away. With every reader down, the voters answer too few for a sample. */
    static final int ONE_REFUSAL_IN = 16;

    private static final long KEPT_MICROS = 10_000_000;
    private static final int MOST_ARGUMENT_BYTES = 512;

    /** Fewer mean a load of under 400 a second, which cold code can take. */
    private static final int LEAST = 16;

    private record Sample(Request read, long at) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    void offer(Request read, long now) {
        if (read.consistency() == Consistency.FRAME && !read.proof() && read.argument().length <= MOST_ARGUMENT_BYTES) {
            samples.add(new Sample(read.to(read.service()), now));
            if (samples.size() > Samples.MOST) {
                samples.remove();
            }
        }
    }

    /** None, unless the node is busy. */
    List<Request> list(long now) {
        samples.removeIf(sample -> now - sample.at() > KEPT_MICROS);
        return samples.size() < LEAST
                ? List.of()
                : samples.stream().map(Sample::read).toList();
    }
}
