package dev.stillframe.core.updates.lead;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.MemoryPool;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.reads.chain.Question;
import java.util.Collection;

/** What one {@link Try} keeps of the leader's {@link Memory} while it waits. */
final class TryMemory {
    private final Memory memory;
    private final MemoryPool backlog;
    private final MemoryPool arriving;
    private long heldBytes;

    /** Of its questions and of the ranges that it has read, those that are not in {@link #heldBytes} yet. */
    private long uncountedBytes;

    private int countedReads;

    /** Of its answers that wait for the {@link WorkerHandoff}. It belongs to the replica's thread. */
    private long arrivingBytes;

    TryMemory(Memory memory, MemoryPool backlog) {
        this.memory = memory;
        this.arriving = memory.pool(Memory.Holder.ANSWERS);
        this.backlog = backlog;
    }

    static long bytesOf(int rangesOrQuestions) {
        return (long) Range.ROW_OVERHEAD_BYTES * rangesOrQuestions;
    }

    long heldBytes() {
        return heldBytes;
    }

    /** Notes new questions, and returns for how much it must now seek room. The number of jobs bounds the first few kilobytes. */
    long count(Collection<Question> questions, int reads) {
        uncountedBytes += bytesOf(questions.size() + Math.max(0, reads - countedReads));
        countedReads = Math.max(countedReads, reads);
        for (Question question : questions) {
            uncountedBytes += HeapBytes.of(question.argument().length);
        }
        long due = uncountedBytes > MemoryPool.TINY_BYTES ? uncountedBytes : 0;
        uncountedBytes -= due;
        return due;
    }

    boolean hasRoom(long bytes) {
        return memory.admitsJob(heldBytes, bytes);
    }

    void hold(long bytes) {
        heldBytes += bytes;
        backlog.add(bytes);
    }

    boolean mayArrive(long bytes) {
        return arriving.admits(arrivingBytes, bytes);
    }

    void addArriving(long bytes) {
        arrivingBytes += bytes;
        if (arrivingBytes < 0) {
            throw new IllegalStateException("more answers have been handed over than have arrived");
        }
        arriving.add(bytes);
    }
}
