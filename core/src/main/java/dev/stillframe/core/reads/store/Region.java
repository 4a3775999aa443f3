package dev.stillframe.core.reads.store;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * The memory of a store, which is taken only as it is used. A large one is mapped from the system, with huge pages where
 * there are any: they spare a lookup its TLB miss, and let a killed process give back gigabytes, and so close its
 * sockets, in milliseconds. A small one is an array that grows.
 */
final class Region {
    private static final long MOST_HEAP_BYTES = 8 << 20;
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final boolean LINUX = System.getProperty("os.name", "").equals("Linux");
    private static final int READ_WRITE = 3;
    private static final int PRIVATE_ANONYMOUS_UNRESERVED = LINUX ? 0x4022 : 0x1042;
    private static final int ADVISE_NOT_NEEDED = 4;
    private static final int ADVISE_HUGE_PAGES = 14;

    private final long mostBytes;
    private volatile MemorySegment memory;

    Region(long mostBytes) {
        this.mostBytes = mostBytes;
        this.memory = mostBytes <= MOST_HEAP_BYTES ? MemorySegment.ofArray(new byte[0]) : map(mostBytes);
    }

    /** A reader takes this after the address that it will read, so that the address lies inside. */
    MemorySegment memory() {
        return memory;
    }

    void growTo(long bytes) {
        MemorySegment old = memory;
        if (bytes > old.byteSize()) {
            memory = MemorySegment.ofArray(new byte[(int) Math.min(2 * bytes, mostBytes)])
                    .copyFrom(old);
        }
    }

    /** Gives a stretch back to the system. It may read as zeros afterwards. */
    void release(long offset, long bytes) {
        if (memory.isNative()) {
            advise(memory.address() + offset, bytes, ADVISE_NOT_NEEDED);
        }
    }

    private static void advise(long address, long bytes, int advice) {
        ValueLayout word = ValueLayout.JAVA_LONG;
        call(
                "madvise",
                FunctionDescriptor.of(ValueLayout.JAVA_INT, word, word, ValueLayout.JAVA_INT),
                address,
                bytes,
                advice);
    }

    @SuppressWarnings("restricted")
    private static MemorySegment map(long bytes) {
        ValueLayout word = ValueLayout.JAVA_LONG;
        ValueLayout number = ValueLayout.JAVA_INT;
        long length = bytes + HUGE_PAGE_BYTES;
        FunctionDescriptor mmap = FunctionDescriptor.of(word, word, word, number, number, number, word);
        long address = call("mmap", mmap, 0L, length, READ_WRITE, PRIVATE_ANONYMOUS_UNRESERVED, -1, 0L);
        if (address == -1) {
            throw new IllegalStateException("the system refused to map " + (bytes >> 20) + " MiB for the store");
        }
        long start = Math.ceilDiv(address, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
        if (LINUX) {
            advise(start, bytes, ADVISE_HUGE_PAGES);
        }
        return MemorySegment.ofAddress(start)
                .reinterpret(
                        bytes,
                        Arena.ofAuto(),
                        _ -> call("munmap", FunctionDescriptor.of(number, word, word), address, length));
    }

    @SuppressWarnings("restricted")
    private static long call(String function, FunctionDescriptor type, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        MethodHandle handle = linker.downcallHandle(linker.defaultLookup().findOrThrow(function), type);
        try {
            return ((Number) handle.invokeWithArguments(arguments)).longValue();
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + function, e);
        }
    }
}
