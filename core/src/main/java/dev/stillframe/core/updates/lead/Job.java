package dev.stillframe.core.updates.lead;

/**
 * Work that waits for a block. Each cut offers itself to the jobs, oldest first.
 *
 * <p>An open block may yet be discarded, so a job tells nobody what it did except through {@link BlockBuilder#whenLogged}. A job that was over
 * is then offered another cut, and one that has noted its progress takes that back in {@link BlockBuilder#whenDiscarded}.
 */
public interface Job {
    /** Does what can be done in this block, and returns whether the job is over. */
    boolean attempt(BlockBuilder builder);

    /**
     * Whether it makes {@link UpdateAttempt}s. It is then attempted on the service worker, where it may use only itself, the open block, and
     * the node's settings, time and counters. It may be attempted twice in one open block. Other jobs come first, on the replica's
     * thread, so no service can keep them waiting for more than a run.
     */
    default boolean runsServiceCode() {
        return false;
    }

    /** Whether it has finished some work in this open block and gone on to more, which is younger than the other jobs. */
    default boolean hasMovedOnIn(BlockBuilder builder) {
        return false;
    }

    /** Whether it waits for something that may take long, as an inbox among thousands does for its turn. It is then no backlog, and goes behind the jobs that had no turn. */
    default boolean isStalled() {
        return false;
    }

    /** The frame at which it is being tried, or {@link Long#MAX_VALUE}. */
    default long frame() {
        return Long.MAX_VALUE;
    }

    /** What it adds to the leader's pool of jobs while it waits. */
    default long heldBytes() {
        return 0;
    }
}
