package dev.stillframe.core.reads.reuse;

/**
 * All that a call and its callees count for against a read's limits.
 *
 * @param calls without the call itself
 * @param heapBytes what they hold of the node's memory
 * @param mostAsked the most steps that they asked whether they could pay
 * @param depth how many levels of callees it has
 * @param methods the {@linkplain dev.stillframe.core.app.ServiceMethod#bit bits} of its callees that are not recursive
 * @param work what running them takes, by the {@link Prices}
 */
public record Charges(
        long calls, long steps, long bytes, long heapBytes, long mostAsked, int depth, int methods, long work) {
    /** These, less the sums that a read had come to before. */
    public Charges since(Charges before) {
        return new Charges(
                calls - before.calls,
                steps - before.steps,
                bytes - before.bytes,
                heapBytes - before.heapBytes,
                mostAsked,
                depth,
                methods,
                work - before.work);
    }
}
