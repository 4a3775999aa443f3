package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes the logs of a node that may hold several replicas, in rounds. A round takes the writes that have gathered, and its
 * {@link Journal} makes them durable with one sync. A log whose folder is slow is written apart, on a thread of its own, until it is
 * quick again. Owned by the replicas' thread.
 */
public final class SharedLogs {
    /** No round waits much longer than this for one folder. */
    public static final long PATIENCE_MICROS = 100_000;

    private record Leaving(Disk replica, Segments.Step change, Runnable done) {}

    private final Worker worker;
    private final Worker spare;
    private final Journal journal;
    private final List<LogWrite> gathered = new ArrayList<>();
    private final List<Leaving> leaving = new ArrayList<>();
    private final List<Segments> writtenAlone = new ArrayList<>();
    private final List<Segments> slow = new ArrayList<>();
    private @Nullable LogRound round;
    private Runnable afterRound = () -> {};
    private boolean workerIsBusy;

    /** Whether the last round has left work that its writes did not have to wait for. */
    private boolean upkeepDue;

    private LogRound.@Nullable Visit seen;
    private long seenAt;
    private long now;

    private SharedLogs(Worker worker, Worker spare, Journal journal) {
        this.worker = worker;
        this.spare = spare;
        this.journal = journal;
    }

    /**
     * It blocks, and comes before any of the logs is opened.
     *
     * @param spare runs each job at once, whatever others are under way
     * @param own the node's own folder, which is no replica's
     * @param replicas the folders of the replicas that it holds
     * @param all whether none is left out. Otherwise the batches of the rest are kept until their logs are opened
     * @param run a random number, new at each start
     * @param segmentBytes the size of the journal's files
     */
    public static SharedLogs open(
            Worker worker,
            Worker spare,
            Disk own,
            Collection<? extends Disk> replicas,
            boolean all,
            long run,
            long segmentBytes)
            throws IOException {
        JournalReplay.run(own, replicas, all);
        return new SharedLogs(worker, spare, Journal.begin(own, run, segmentBytes));
    }

    /** Starts a round, unless one is under way or nothing has gathered. Call it at the end of each turn. */
    public void flush() {
        if (round != null || (gathered.isEmpty() && leaving.isEmpty() && !upkeepDue)) {
            return;
        }
        List<LogWrite> writes = take(gathered, write -> !write.segments().isWrittenAlone());
        // A node's death is an election in every group that it led, and each vote takes two syncs.
        List<LogWrite> alone = take(writes, write -> write.vote() != null || slow.contains(write.segments()));
        alone.forEach(write -> setWrittenAlone(write.segments()));
        List<Leaving> left = take(
                leaving,
                each -> writtenAlone.stream().noneMatch(log -> log.disk().equals(each.replica())));
        if (!writes.isEmpty() || !left.isEmpty() || upkeepDue) {
            afterRound = () -> left.forEach(each -> {
                slow.removeIf(log -> log.disk().equals(each.replica()));
                each.done().run();
            });
            run(new LogRound(journal, writes, now, upkeepDue, () -> {
                for (Leaving each : left) {
                    each.change().run();
                }
            }));
        }
        long beganAt = now;
        alone.forEach(write -> writeApart(write, write::writeAlone, () -> now - beganAt >= PATIENCE_MICROS / 2));
    }

    /** Has a round go on without a folder that keeps it waiting. Returns whether to call it again within half the patience. */
    public boolean watch(long nowMicros) {
        now = nowMicros;
        LogRound running = round;
        LogRound.Visit visit = running == null ? null : running.visit();
        if (running == null || visit == null || !visit.equals(seen)) {
            seen = visit;
            seenAt = now;
        } else if (now - seenAt >= PATIENCE_MICROS && running.leaveBehind(visit)) {
            setWrittenAlone(visit.log());
            run(running);
        }
        return round != null || !writtenAlone.isEmpty();
    }

    /** For a replica that has left for good, and whose writes have ended. {@code done} runs once nothing will touch its folder. */
    public void forget(Disk replica, Runnable done) {
        leaving.add(new Leaving(replica, () -> journal.forget(replica), done));
    }

    /** The same for a replica whose log will be opened again, which replaces the file that the journal would sync. */
    public void release(Disk replica, Runnable done) {
        leaving.add(new Leaving(replica, () -> journal.release(replica), done));
    }

    /** Its writes start at {@link #flush}. */
    public LogWriter writer() {
        return new LogWriter(gathered::add, journal);
    }

    private void run(LogRound running) {
        round = running;
        boolean usual = !workerIsBusy;
        workerIsBusy = true;
        (usual ? worker : spare).submit(running::run, leftBehind -> {
            workerIsBusy &= !usual;
            leftBehind.ifPresentOrElse(this::returned, () -> {
                round = null;
                upkeepDue = !running.writes().isEmpty() && journal.wantsUpkeep();
                afterRound.run();
                running.writes().forEach(write -> write.done().run());
            });
        });
    }

    private void returned(LogRound.Visit late) {
        LogWrite write = late.write();
        if (write == null) {
            takeBack(late.log(), true);
        } else {
            writeApart(write, write::finishAlone, () -> true);
        }
    }

    private void writeApart(LogWrite write, Segments.Step work, BooleanSupplier wasSlow) {
        Segments log = write.segments();
        spare.submit(
                () -> {
                    log.attempt(work);
                    journal.checkDiskIfFailed(log);
                    return log;
                },
                _ -> {
                    takeBack(log, wasSlow.getAsBoolean());
                    write.done().run();
                });
    }

    private void setWrittenAlone(Segments log) {
        log.setWrittenAlone(true);
        writtenAlone.add(log);
        slow.remove(log);
    }

    private void takeBack(Segments log, boolean wasSlow) {
        log.setWrittenAlone(false);
        writtenAlone.remove(log);
        if (wasSlow) {
            slow.add(log);
        }
    }

    private static <T> List<T> take(List<T> from, Predicate<T> wanted) {
        List<T> taken = new ArrayList<>();
        from.removeIf(each -> wanted.test(each) && taken.add(each));
        return taken;
    }
}
