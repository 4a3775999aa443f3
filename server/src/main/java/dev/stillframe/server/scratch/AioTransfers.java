package dev.stillframe.server.scratch;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.stillframe.core.runtime.host.ScratchFile.Extent;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives Linux a whole batch of direct reads or writes in one call, and waits for them in another. The JDK has no way to do that.
 * {@code io_uring} is no faster at it, and containers forbid that by default. See journal/rows-on-a-readers-disk.md.
 */
final class AioTransfers implements Transfers {
    /** The numbers that differ between processors: {@code O_DIRECT}, and those of the system calls. */
    private record Numbers(int direct, int openAt, int close, int setUp, int getEvents, int submit) {
        static @Nullable Numbers ofThisMachine() {
            return switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
                case "Linux amd64" -> new Numbers(0x4000, 257, 3, 206, 208, 209);
                case "Linux aarch64" -> new Numbers(0x10000, 56, 57, 0, 4, 2);
                default -> null;
            };
        }
    }

    /** Extents that lie end to end, and where they lie in the buffer. */
    private record Operation(List<Extent> extents, int offset, int length) {}

    /** Linked at its first use, which is only on Linux. */
    private static final class Kernel {
        @SuppressWarnings("restricted")
        static final MethodHandle CALL = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                        FunctionDescriptor.of(
                                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                        Linker.Option.firstVariadicArg(1),
                        Linker.Option.captureCallState("errno"));
    }

    private static final int MOST_OPERATIONS = 256;
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int ALIGNMENT_BYTES = 4096;
    private static final int WORKING_DIRECTORY = -100;
    private static final int READ_WRITE_CLOSE_ON_EXEC = 0x80002;
    private static final int INTERRUPTED = -4;

    // struct iocb, and struct io_event. Each begins with a number of the caller's.
    private static final int REQUEST_BYTES = 64;
    private static final int OPCODE = 16;
    private static final int FILE = 20;
    private static final int BUFFER = 24;
    private static final int LENGTH = 32;
    private static final int POSITION = 40;
    private static final int EVENT_BYTES = 32;
    private static final int RESULT = 16;

    private final Numbers numbers;
    private final Arena arena = Arena.ofAuto();
    private final MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
    private final MemorySegment context = arena.allocate(JAVA_LONG);
    private final MemorySegment buffer = arena.allocate(BUFFER_BYTES, ALIGNMENT_BYTES);
    private final MemorySegment requests = arena.allocate((long) MOST_OPERATIONS * REQUEST_BYTES, Long.BYTES);
    private final MemorySegment pointers = arena.allocate(ADDRESS, MOST_OPERATIONS);
    private final MemorySegment events = arena.allocate((long) MOST_OPERATIONS * EVENT_BYTES, Long.BYTES);
    private int file;

    private AioTransfers(Numbers numbers) {
        this.numbers = numbers;
    }

    /** Opens a file for as long as the process lives. Null if this system, or the file's, cannot do this. */
    static @Nullable Transfers open(Path path) {
        Numbers numbers = Numbers.ofThisMachine();
        AioTransfers transfers = numbers == null ? null : new AioTransfers(numbers);
        return transfers != null && transfers.attach(path) ? transfers : null;
    }

    @Override
    public void read(List<Extent> extents) {
        var _ = transfer(extents, false);
    }

    @Override
    public boolean write(List<Extent> extents) {
        return transfer(extents, true);
    }

    private boolean attach(Path path) {
        long name = arena.allocateFrom(path.toString()).address();
        file = (int) call(numbers.openAt(), WORKING_DIRECTORY, name, READ_WRITE_CLOSE_ON_EXEC | numbers.direct(), 0);
        if (file >= 0 && call(numbers.setUp(), MOST_OPERATIONS, context.address(), 0, 0) < 0) {
            call(numbers.close(), file, 0, 0, 0);
            return false;
        }
        return file >= 0;
    }

    private boolean transfer(List<Extent> extents, boolean writes) {
        List<Operation> batch = new ArrayList<>();
        boolean whole = true;
        int offset = 0;
        for (int first = 0, end; first < extents.size(); first = end) {
            int length = extents.get(first).bytes().length;
            if (batch.size() == MOST_OPERATIONS || offset + length > BUFFER_BYTES) {
                whole &= run(batch, writes);
                batch.clear();
                offset = 0;
            }
            for (end = first + 1;
                    end < extents.size()
                            && extents.get(end).position() == extents.get(first).position() + length
                            && offset + length + extents.get(end).bytes().length <= BUFFER_BYTES;
                    end++) {
                length += extents.get(end).bytes().length;
            }
            batch.add(new Operation(extents.subList(first, end), offset, length));
            offset += length;
        }
        return run(batch, writes) && whole;
    }

    /** Returns whether all succeeded. The kernel is done with the buffer by then. */
    private boolean run(List<Operation> batch, boolean writes) {
        for (int i = 0; i < batch.size(); i++) {
            prepare(i, batch.get(i), writes);
        }
        long id = context.get(JAVA_LONG, 0);
        int succeeded = 0;
        for (int done = 0; done < batch.size(); ) {
            long taken =
                    call(numbers.submit(), id, batch.size() - done, pointers.address() + done * ADDRESS.byteSize(), 0);
            done += (int) Math.max(1, taken);
            while (taken > 0) {
                long ended = call(numbers.getEvents(), id, taken, taken, events.address());
                if (ended < 0 && ended != INTERRUPTED) {
                    throw new IllegalStateException("io_getevents failed with error " + -ended);
                }
                for (long event = 0; event < ended; event++, taken--) {
                    Operation operation = batch.get((int) events.get(JAVA_LONG, event * EVENT_BYTES));
                    if (events.get(JAVA_LONG, event * EVENT_BYTES + RESULT) == operation.length()) {
                        succeeded++;
                        if (!writes) {
                            copy(operation, false);
                        }
                    }
                }
            }
        }
        return succeeded == batch.size();
    }

    private void prepare(int number, Operation operation, boolean writes) {
        MemorySegment request = requests.asSlice((long) number * REQUEST_BYTES, REQUEST_BYTES);
        request.set(JAVA_LONG, 0, number);
        request.set(JAVA_SHORT, OPCODE, (short) (writes ? 1 : 0));
        request.set(JAVA_INT, FILE, file);
        request.set(JAVA_LONG, BUFFER, buffer.address() + operation.offset());
        request.set(JAVA_LONG, LENGTH, operation.length());
        request.set(JAVA_LONG, POSITION, operation.extents().getFirst().position());
        pointers.setAtIndex(ADDRESS, number, request);
        if (writes) {
            copy(operation, true);
        }
    }

    private void copy(Operation operation, boolean toBuffer) {
        long offset = operation.offset();
        for (Extent extent : operation.extents()) {
            byte[] bytes = extent.bytes();
            if (toBuffer) {
                MemorySegment.copy(bytes, 0, buffer, JAVA_BYTE, offset, bytes.length);
            } else {
                MemorySegment.copy(buffer, JAVA_BYTE, offset, bytes, 0, bytes.length);
            }
            offset += bytes.length;
        }
    }

    /** Returns an error as the negative of its number. A fifth argument is 0. */
    private long call(long number, long first, long second, long third, long fourth) {
        long result;
        try {
            result = (long) Kernel.CALL.invokeExact(errno, number, first, second, third, fourth, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot make system call " + number, e);
        }
        return result == -1 ? -errno.get(JAVA_INT, 0) : result;
    }
}
