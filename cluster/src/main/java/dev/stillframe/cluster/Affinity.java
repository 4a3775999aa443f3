package dev.stillframe.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** The cores on which Linux may run a thread. A call that fails, as for a thread that has ended, changes nothing. */
final class Affinity {
    private static final int CALLING_THREAD = 0;
    private static final int MOST_CORES = 8192;
    private static final FunctionDescriptor MASK_CALL = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);

    /** {@code sched_getaffinity} or {@code sched_setaffinity}. */
    public interface MaskCall {
        int call(int thread, long bytes, MemorySegment mask);
    }

    private final MaskCall get = Linux.link("sched_getaffinity", MaskCall.class, MASK_CALL);
    private final MaskCall set = Linux.link("sched_setaffinity", MaskCall.class, MASK_CALL);
    private final MemorySegment mask = Arena.ofAuto().allocate(JAVA_LONG, MOST_CORES / Long.SIZE);

    BitSet own() {
        get.call(CALLING_THREAD, mask.byteSize(), mask.fill((byte) 0));
        return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }

    void allow(int thread, BitSet cores) {
        mask.fill((byte) 0).copyFrom(MemorySegment.ofArray(cores.toLongArray()));
        set.call(thread, mask.byteSize(), mask);
    }
}
