package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says when a voter keeps a reader's store, because the readers have stayed away and it has more pages than it can fetch for. A page
 * then costs it what it costs a reader. To copy every table is far dearer than a short absence, so this begins late. Soft state, of
 * the replica's thread: being wrong costs time only.
 */
public final class ActingReader {
    private static final Logger LOG = LoggerFactory.getLogger(ActingReader.class);

    /** How long the readers must have failed every read. */
    private static final long ABSENCE_MICROS = 3_000_000;

    /** Failures that are further apart than this are no one absence. */
    private static final long GAP_MICROS = 1_000_000;

    /** It keeps its store for this long after the last failure, in case the readers falter again. */
    private static final long LAPSE_MICROS = 10_000_000;

    /** Each is a subscriber of every group. Clients turn to the voters in order, so these are the first. */
    private static final int MOST = 16;

    private final Node node;
    private long absentSince;
    private long failedAt = Long.MIN_VALUE / 2;
    private volatile long activeUntil = Long.MIN_VALUE;

    ActingReader(Node node) {
        this.node = node;
    }

    /** Any thread. */
    public boolean isActive(long now) {
        return now < activeUntil;
    }

    /** Hears that a reader has answered a client's read. */
    public void readerServed() {
        absentSince = node.now();
    }

    /** Hears that none has taken one, and when this node last lacked the budget to fetch for a read. */
    public void readersFailed(long refusedAt) {
        long now = node.now();
        absentSince = now - failedAt > GAP_MICROS ? now : absentSince;
        failedAt = now;
        if (now - absentSince < ABSENCE_MICROS) {
            return;
        }
        if (isActive(now)) {
            activeUntil = now + LAPSE_MICROS;
        } else if (refusedAt >= now - GAP_MICROS && isAmongTheFirst()) {
            LOG.warn("no reader answers, so it copies the groups' rows to serve their reads itself");
            activeUntil = now + LAPSE_MICROS;
        }
    }

    private boolean isAmongTheFirst() {
        Topology topology = node.topology();
        return topology.processes().stream()
                .filter(process -> !topology.isReader(process))
                .limit(MOST)
                .anyMatch(process -> process == node.self());
    }
}
