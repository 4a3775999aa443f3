package dev.stillframe.core.replica;

import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.runtime.host.FolderHangs;
import dev.stillframe.core.runtime.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notices that a call to the replica's disk does not end, whichever worker made it, and for whichever file. Its log may be synced elsewhere, in its node's journal. */
final class DiskWatch {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);
    private static final long HUNG_MICROS = FolderHangs.AFTER_MICROS;

    /** A pause of the whole process says nothing of its disk. */
    private static final long LONGEST_GAP_MICROS = 200_000;

    static final String WARNING =
            "a read or write of its disk has lasted over " + HUNG_MICROS / 1_000_000 + " s: check that disk";

    private final Node node;
    private long askedAt;
    private long syncedIndex;
    private long lingeredMicros;

    DiskWatch(Node node) {
        this.node = node;
    }

    void turn(Raft raft) {
        boolean wasHung = isHung();
        boolean unsynced = raft.durableIndex() == syncedIndex && syncedIndex < raft.lastIndex();
        syncedIndex = raft.durableIndex();
        lingeredMicros = unsynced || node.host().disk().hasLingeringCall()
                ? lingeredMicros + Math.clamp(node.now() - askedAt, 0, LONGEST_GAP_MICROS)
                : 0;
        askedAt = node.now();
        if (isHung() && !wasHung) {
            LOG.warn("{}: {}", node.topology().nodeName(node.self()), WARNING);
        }
    }

    boolean isHung() {
        return lingeredMicros >= HUNG_MICROS;
    }
}
