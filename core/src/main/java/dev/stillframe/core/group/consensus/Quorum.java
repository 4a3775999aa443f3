package dev.stillframe.core.group.consensus;

/**
 * Counts the replicas that vote, by their standing. One rule decides elections, commits and whether a leader may stay: any two quorums
 * share a replica that remembers, as long as only a minority of disks is damaged.
 */
final class Quorum {
    private final int replicas;
    private int present;
    private int notBlank;
    private int remembering;

    Quorum(int replicas) {
        this.replicas = replicas;
    }

    void add(int replica, Standing standing) {
        if (replica >= replicas) {
            return;
        }
        present++;
        notBlank += standing == Standing.BLANK ? 0 : 1;
        remembering += standing.remembers() ? 1 : 0;
    }

    boolean isReached() {
        return isAmple() || (isEveryone() && !mayHaveForgotten());
    }

    /** Whether it would be a quorum even if some replica were absent. One that restarted with no baton may have an old disk, so none of those counts. */
    boolean isAmple() {
        return remembering >= majority();
    }

    /** Whether a majority of the replicas may be those that are absent or blank, and have committed what none here holds. */
    boolean mayHaveForgotten() {
        return replicas - notBlank >= majority();
    }

    /** Whether such a majority may instead have come back on old copies of its disks, which no replica here could tell. */
    boolean mayHaveGoneBack() {
        return replicas - remembering >= majority();
    }

    boolean isAllBlank() {
        return notBlank == 0;
    }

    boolean isEveryone() {
        return present == replicas;
    }

    /** Plain Raft's rule, which an operator can fall back on. */
    boolean isMajority() {
        return present >= majority();
    }

    private int majority() {
        return replicas / 2 + 1;
    }
}
