package dev.stillframe.core.reads.store;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a store, which is taken only as it is used. A large one is mapped from the system, with huge pages where
 * there are any: they spare a lookup its TLB miss, and let a killed process give back gigabytes, and so close its
 * sockets, in milliseconds. It is made writable in steps, since {@code ulimit -d} and strict overcommit count every
 * writable page, used or not. A small one is an array that grows.
 */
final class Region {
    static final int LINE_BYTES = 64;

    /** It changes no address, and shows the JIT that each lies in {@link #ADDRESS_SPACE}. */
    private static final long ADDRESS_MASK = -1L >>> 2;

    private static final long MOST_HEAP_BYTES = 8 << 20;
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final boolean LINUX = System.getProperty("os.name", "").equals("Linux");
    private static final long STEP_BYTES = 16 * HUGE_PAGE_BYTES;

    /** What the store leaves of a limit on the process, since the JVM ends if it is refused memory. */
    private static final long HEADROOM_BYTES = 128 << 20;

    /** The JIT removes a constant segment's checks, which cost five times a load. This class makes the one that matters. */
    @SuppressWarnings("restricted")
    private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final ValueLayout.OfLong BIG_ENDIAN =
            ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    private static final ValueLayout WORD = ValueLayout.JAVA_LONG;
    private static final ValueLayout INT = ValueLayout.JAVA_INT;
    private static final int READ = 1;
    private static final int READ_WRITE = 3;
    private static final int PRIVATE_ANONYMOUS_UNRESERVED = LINUX ? 0x4022 : 0x1042;
    private static final int ADVISE_NOT_NEEDED = 4;
    private static final int ADVISE_HUGE_PAGES = 14;

    private final long mostBytes;

    /** Where it is mapped, or 0 if it is an array. */
    private final long address;

    private volatile MemorySegment memory;
    private long writableBytes;

    Region(long mostBytes) {
        this(mostBytes, mostBytes <= MOST_HEAP_BYTES ? MemorySegment.ofArray(new byte[0]) : map(mostBytes));
    }

    private Region(long mostBytes, MemorySegment memory) {
        this.mostBytes = mostBytes;
        this.memory = memory;
        this.address = memory.isNative() ? memory.address() : 0;
    }

    /** One that never moves, however small it is, so that any thread may write to it. Null if the system refuses it. */
    static @Nullable Region mapped(long mostBytes) {
        try {
            return new Region(mostBytes, map(mostBytes));
        } catch (IllegalStateException _) {
            return null;
        }
    }

    /** A reader takes this after the address that it will read, so that the address lies inside. */
    MemorySegment memory() {
        return memory;
    }

    /** Checks that a whole cache line lies inside, and returns its place. */
    long line(long offset) {
        return address + Objects.checkIndex(offset, mostBytes - LINE_BYTES + 1);
    }

    /** Eight bytes, as a big-endian number. They lie in a {@link #line}, so they need no check of their own. */
    long word(long place) {
        if (address == 0) {
            return memory.get(BIG_ENDIAN, place);
        }
        try {
            return ADDRESS_SPACE.get(BIG_ENDIAN, place & ADDRESS_MASK);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    void read(long offset, byte[] into, int at, int length) {
        if (address == 0) {
            MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, into, at, length);
            return;
        }
        long from = address + Objects.checkIndex(offset, mostBytes - length + 1);
        try {
            MemorySegment.copy(ADDRESS_SPACE, ValueLayout.JAVA_BYTE, from, into, at, length);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /** Writes the start of an array where {@link #growTo} has made room. */
    void write(byte[] from, int length, long offset) {
        MemorySegment.copy(from, 0, memory, ValueLayout.JAVA_BYTE, offset, length);
    }

    void setWord(long offset, long word) {
        memory.set(BIG_ENDIAN, offset, word);
    }

    /** Makes the first bytes writable. Returns false if the system has no more for it. */
    boolean growTo(long bytes) {
        if (bytes <= writableBytes) {
            return true;
        }
        long wanted = Math.min(mostBytes, memory.isNative() ? Math.ceilDiv(bytes, STEP_BYTES) * STEP_BYTES : 2 * bytes);
        if (!memory.isNative()) {
            memory = MemorySegment.ofArray(new byte[(int) wanted]).copyFrom(memory);
        } else if (!isGranted(wanted - writableBytes + HEADROOM_BYTES)
                || onRange("mprotect", memory.address() + writableBytes, wanted - writableBytes, READ_WRITE) != 0) {
            return false;
        }
        writableBytes = wanted;
        return true;
    }

    /** Gives a stretch back to the system. It may read as zeros afterwards. */
    void release(long offset, long bytes) {
        if (memory.isNative()) {
            onRange("madvise", memory.address() + offset, bytes, ADVISE_NOT_NEEDED);
        }
    }

    private static boolean isGranted(long bytes) {
        long address = mmap(bytes, READ_WRITE);
        if (address != -1) {
            munmap(address, bytes);
        }
        return address != -1;
    }

    private static long onRange(String function, long address, long bytes, int what) {
        return call(function, FunctionDescriptor.of(INT, WORD, WORD, INT), address, bytes, what);
    }

    private static long mmap(long bytes, int access) {
        FunctionDescriptor type = FunctionDescriptor.of(WORD, WORD, WORD, INT, INT, INT, WORD);
        return call("mmap", type, 0L, bytes, access, PRIVATE_ANONYMOUS_UNRESERVED, -1, 0L);
    }

    private static void munmap(long address, long bytes) {
        call("munmap", FunctionDescriptor.of(INT, WORD, WORD), address, bytes);
    }

    @SuppressWarnings("restricted")
    private static MemorySegment map(long bytes) {
        long length = bytes + HUGE_PAGE_BYTES;
        long address = mmap(length, READ);
        if (address == -1) {
            throw new IllegalStateException("the system refused to map " + (bytes >> 20) + " MiB for the store");
        }
        long start = Math.ceilDiv(address, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
        if (LINUX) {
            onRange("madvise", start, bytes, ADVISE_HUGE_PAGES);
        }
        return MemorySegment.ofAddress(start).reinterpret(bytes, Arena.ofAuto(), _ -> munmap(address, length));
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
