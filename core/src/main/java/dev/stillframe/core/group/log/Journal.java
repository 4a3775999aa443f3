package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One sync for many logs. Each log adds its batch to its own file, soon and without a sync, and this keeps a synced copy until
 * that file has been synced. So at every moment a confirmed batch is durable in its own log, or else it is durable here and
 * its log's folder has a durable {@link JournalMark}.
 *
 * <p>Its files are segments, with a slice for each round. The slice's previous index counts the rounds before it, its terms count
 * those that no log needs any more, and its payloads are {@link Placed} batches. It belongs to the thread that has the {@link LogRound}.
 */
final class Journal {
    /** So many files wait for a log whose folder does not answer. */
    private static final int MOST_WAITING_FILES = 3;

    private final AtomicLong logs = new AtomicLong();
    private final Segments files;
    private final long run;
    private final long segmentBytes;
    private final List<byte[]> round = new ArrayList<>();

    /** The logs that rely on this, the longest first, each with the number of rounds that came before it did. */
    private final SequencedMap<Segments, Long> relying = new LinkedHashMap<>();

    /** The numbers in their marks, and in those whose batches have been kept aside. For any thread. */
    private final Set<Long> relyingMarks = ConcurrentHashMap.newKeySet();

    private long rounds;

    private Journal(Segments files, long run, long segmentBytes) {
        this.files = files;
        this.run = run;
        this.segmentBytes = segmentBytes;
    }

    /** Replaces the last run's journal, which has been replayed. */
    static Journal begin(Disk disk, long run, long segmentBytes) throws IOException {
        return new Journal(Segments.rewrite(disk, run, new Entries(), true), run, segmentBytes);
    }

    /** Whether the log with this mark has been given all that this journal had for it. Any thread may ask. */
    boolean hasSettled(JournalMark mark) {
        return mark.run() == run && !relyingMarks.contains(mark.log());
    }

    Disk disk() {
        return files.disk();
    }

    /** A slice that is durable after the next {@link #sync}. */
    final class Addition {
        private final LogWrite write;
        private final Segments log;
        private final long nowMicros;
        private byte @Nullable [] placed;
        private long formerMark;

        Addition(LogWrite write, long nowMicros) {
            this.nowMicros = nowMicros;
            this.write = write;
            this.log = write.segments();
        }

        /** Another thread may have the journal meanwhile. */
        void writeToLog() throws IOException {
            if (!log.isMarked()) {
                formerMark = log.markedAs();
                log.mark(new JournalMark(run, logs.incrementAndGet()));
            }
            placed = log.appendUnsynced(write.slice(), write.segmentBytes(), nowMicros);
        }

        void enter() throws IOException {
            if (placed != null) {
                round.add(placed);
                if (relying.putIfAbsent(log, rounds) == null || formerMark != 0) {
                    relyingMarks.add(log.markedAs());
                }
                if (formerMark != 0) {
                    KeptBatches.delete(disk(), new JournalMark(run, formerMark));
                }
            }
        }
    }

    /** Goes on without a replica's log, which gets its batches back when it is next opened. */
    void release(Disk replica) throws IOException {
        for (Segments log : List.copyOf(relying.keySet())) {
            if (log.disk().equals(replica)) {
                keep(log);
            }
        }
    }

    void forget(Disk replica) {
        List.copyOf(relying.keySet()).stream()
                .filter(log -> log.disk().equals(replica))
                .forEach(this::letGo);
    }

    private void letGo(Segments log) {
        relying.remove(log);
        relyingMarks.remove(log.markedAs());
    }

    void sync() throws IOException {
        if (round.isEmpty()) {
            return;
        }
        Segments oldest = relying.firstEntry().getKey();
        long unneeded = relying.firstEntry().getValue();
        long[] terms = new long[round.size()];
        Arrays.fill(terms, unneeded);
        files.append(new Slice(rounds++, unneeded, terms, round.toArray(byte[][]::new)), segmentBytes);
        files.noteEnd(false);
        round.clear();
        if (files.canDropThrough(unneeded)) {
            files.dropThrough(unneeded);
        } else if (oldest.isWrittenAlone() && files.count() > MOST_WAITING_FILES) {
            keep(oldest);
        }
    }

    /** A log that keeps an old file from being deleted, and that the caller is to sync. */
    @Nullable
    Segments overdue() {
        Map.Entry<Segments, Long> oldest = relying.firstEntry();
        return oldest != null && !oldest.getKey().isWrittenAlone() && oldest.getValue() < files.newestStart()
                ? oldest.getKey()
                : null;
    }

    /** Whether there is work that would slow a round's sync, and is better done just after it. */
    boolean wantsUpkeep() {
        return overdue() != null || (rounds > 0 && files.wantsPadding(segmentBytes));
    }

    void padIfDue() throws IOException {
        if (files.wantsPadding(segmentBytes)) {
            files.pad();
        }
    }

    /** Hears that a log has been synced, or has failed. */
    void settled(Segments log) throws IOException {
        if (log.failure() == null) {
            letGo(log);
        } else {
            keep(log);
        }
    }

    /** If a log has failed because the whole disk has, this ends the node. Any thread may call it. */
    void checkDiskIfFailed(Segments log) throws IOException {
        if (log.failure() != null) {
            disk().syncFolder();
        }
    }

    /** A replay reads nothing else under that mark, so the log must not use it again. */
    private void keep(Segments log) throws IOException {
        JournalReplay.keep(disk(), new JournalMark(run, log.markedAs()));
        log.spendMark();
        relying.remove(log);
    }
}
