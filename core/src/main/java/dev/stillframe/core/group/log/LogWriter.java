package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A log's way to its disk: a worker, or its node's {@link SharedLogs}. */
public final class LogWriter {
    /** The host of a replica whose node writes all of its logs. */
    public interface Sharing {
        LogWriter logWriter();

        /** Hears that a write of this replica's begins, and returns what is to run in the place of {@code done}. */
        Runnable watchWrite(Runnable done);
    }

    private final Consumer<LogWrite> writes;
    private final @Nullable Journal journal;

    LogWriter(Consumer<LogWrite> writes, @Nullable Journal journal) {
        this.writes = writes;
        this.journal = journal;
    }

    /** The writer for the replica that has this host. */
    public static LogWriter of(Host host) {
        if (host instanceof Sharing sharing) {
            LogWriter whole = sharing.logWriter();
            return new LogWriter(write -> whole.add(write.followedBy(sharing.watchWrite(write.done()))), whole.journal);
        }
        return single(host.logWorker());
    }

    /** For a node with one log. Each write starts at once. */
    public static LogWriter single(Worker worker) {
        return new LogWriter(
                write -> worker.submit(
                        () -> {
                            write.writeAlone();
                            return write.done();
                        },
                        Runnable::run),
                null);
    }

    void add(LogWrite write) {
        writes.accept(write);
    }

    /** Gives a log the batches that were kept for it while its folder could not be opened. It blocks. */
    void replayKept(Disk replica) throws IOException {
        if (journal != null) {
            JournalReplay.runLate(journal.disk(), replica);
        }
    }

    /** Whether that is a mark of this very process's journal, and its log's files lack nothing. */
    boolean isSettled(JournalMark mark) {
        return journal != null && journal.hasSettled(mark);
    }
}
