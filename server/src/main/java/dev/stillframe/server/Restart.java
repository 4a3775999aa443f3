package dev.stillframe.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.stillframe.cluster.Linux;
import dev.stillframe.server.logging.LineLoggerProvider;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NoSuchElementException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts this process's command afresh under the same process id, so that it needs no supervisor and upsets none. */
final class Restart {
    private static final Logger LOG = LoggerFactory.getLogger(Restart.class);
    private static final int TRY_AGAIN = 75;
    private static final int FIRST_OWN_DESCRIPTOR = 3;
    private static final int CLOSE_RANGE_CLOEXEC = 4;

    /** Linux's {@code close_range}. */
    public interface CloseRange {
        int call(int first, int last, int flags);
    }

    /** POSIX's {@code execv}. */
    public interface Exec {
        int call(MemorySegment program, MemorySegment arguments);
    }

    private Restart() {}

    /** Never returns. Where the system cannot do it, the process ends, for a supervisor to start again. */
    static void now() {
        try {
            LineLoggerProvider.flush();
            if (Linux.isHere()) {
                exec(Files.readAllBytes(Path.of("/proc/self/cmdline")));
            }
        } catch (IOException | NoSuchElementException e) {
            LOG.warn("cannot restart in place", e);
        } finally {
            LOG.error("stopping, to be started again");
            Halt.with(TRY_AGAIN);
        }
    }

    /** {@code command} has a zero after each word. */
    private static void exec(byte[] command) throws IOException {
        Arena memory = Arena.global();
        MemorySegment words = memory.allocateFrom(JAVA_BYTE, command);
        MemorySegment arguments = memory.allocate(JAVA_LONG, command.length + 1L);
        for (int at = 0, count = 0; at < command.length; at++) {
            if (at == 0 || command[at - 1] == 0) {
                arguments.setAtIndex(JAVA_LONG, count++, words.address() + at);
            }
        }
        MemorySegment java = memory.allocateFrom(
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
        Exec exec = Linux.link("execv", Exec.class, FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
        CloseRange close = Linux.link(
                "close_range", CloseRange.class, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        // Otherwise the new program would inherit the old one's sockets, and its lock on the data.
        if (close.call(FIRST_OWN_DESCRIPTOR, -1, CLOSE_RANGE_CLOEXEC) != 0 || exec.call(java, arguments) != 0) {
            throw new IOException("the kernel refused");
        }
    }
}
