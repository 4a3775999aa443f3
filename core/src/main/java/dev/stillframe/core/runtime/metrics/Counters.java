package dev.stillframe.core.runtime.metrics;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** A node's counts. Any thread may add and read. */
public final class Counters {
    private final LongAdder[] counts = adders(Counter.values().length);
    private final LongAdder[] failures = adders(Code.values().length);
    private final LongAdder[] overloads = adders(Overload.values().length);

    /** By shard. Only one that has been deployed can have an update, which bounds this. */
    private final Map<String, LongAdder> updates = new ConcurrentHashMap<>();

    /** It outlives its owner, whose counts must not be lost. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Part(WeakReference<OwnCounts> owner, long[] counts) {}

    private final List<Part> parts = new ArrayList<>();

    /** For one thread at a time. Those of threads that have gone are added up here, which bounds the parts. */
    public synchronized OwnCounts newPart() {
        for (Part gone :
                parts.stream().filter(part -> part.owner().refersTo(null)).toList()) {
            parts.remove(gone);
            for (int i = 0; i < counts.length; i++) {
                counts[i].add(OwnCounts.get(gone.counts(), i));
            }
        }
        var own = new OwnCounts();
        parts.add(new Part(new WeakReference<>(own), own.counts));
        return own;
    }

    public void add(Counter counter, long amount) {
        counts[counter.ordinal()].add(amount);
    }

    public void increment(Counter counter) {
        add(counter, 1);
    }

    public void failed(Failure failure) {
        failures[failure.code().ordinal()].increment();
        if (failure.overload() != null) {
            overloads[failure.overload().ordinal()].increment();
        }
    }

    public synchronized long get(Counter counter) {
        long sum = counts[counter.ordinal()].sum();
        for (Part part : parts) {
            sum += OwnCounts.get(part.counts(), counter.ordinal());
        }
        return sum;
    }

    public long failures(Code code) {
        return failures[code.ordinal()].sum();
    }

    public long overloads(Overload reason) {
        return overloads[reason.ordinal()].sum();
    }

    public void updated(String shard) {
        updates.computeIfAbsent(shard, _ -> new LongAdder()).increment();
    }

    public long updatesOf(String shard) {
        LongAdder count = updates.get(shard);
        return count == null ? 0 : count.sum();
    }

    private static LongAdder[] adders(int count) {
        return Stream.generate(LongAdder::new).limit(count).toArray(LongAdder[]::new);
    }
}
