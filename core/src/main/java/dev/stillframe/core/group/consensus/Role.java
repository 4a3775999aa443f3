package dev.stillframe.core.group.consensus;

/** What a replica is doing in its term. A change of term or leader makes a new one, so nothing stale carries over. */
sealed interface Role permits Following, Campaign, Leadership {
    /** The leader as far as this replica knows, or {@link RaftMember#NOBODY}. */
    int leader();

    /** Whether there is recent evidence of a working leader. */
    boolean isLoyal();

    /** Whether its time is up. */
    boolean hasExpired();

    /** Sends what is due, and returns when it next needs a turn, by {@link RaftMember#nowMicros}. */
    long turn();

    /** Why there is no leader, or why this replica has not joined. */
    String waitingFor();
}
