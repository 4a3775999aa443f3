package dev.stillframe.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.function.IntSupplier;

/** Tells Linux on which cores the calling thread may run. A call that fails leaves the thread where it could run before. */
final class Affinity implements HomeCore.Cores {
    private static final int CALLING_THREAD = 0;
    private static final int MOST_CORES = 1024;
    private static final FunctionDescriptor MASK_CALL = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);

    /** {@code sched_getaffinity} or {@code sched_setaffinity}. */
    public interface MaskCall {
        int call(int thread, long bytes, MemorySegment mask);
    }

    private final MaskCall get = Linux.link("sched_getaffinity", MaskCall.class, MASK_CALL);
    private final MaskCall set = Linux.link("sched_setaffinity", MaskCall.class, MASK_CALL);
    private final IntSupplier currentCore =
            Linux.link("sched_getcpu", IntSupplier.class, FunctionDescriptor.of(JAVA_INT));
    private final MemorySegment mask = Arena.ofAuto().allocate(JAVA_LONG, MOST_CORES / Long.SIZE);
    private final int firstThread = (int) ProcessHandle.current().pid();

    /** Makes each call once, since the first is slow. */
    Affinity() {
        stay();
        roam();
    }

    @Override
    public void stay() {
        int core = currentCore.getAsInt();
        if (core >= 0 && core < MOST_CORES) {
            mask.fill((byte) 0).setAtIndex(JAVA_LONG, core / Long.SIZE, 1L << core);
            set.call(CALLING_THREAD, mask.byteSize(), mask);
        }
    }

    /** The process's first thread has the cores that the operator allows. */
    @Override
    public void roam() {
        if (get.call(firstThread, mask.byteSize(), mask) == 0) {
            set.call(CALLING_THREAD, mask.byteSize(), mask);
        }
    }
}
