package dev.stillframe.core.group.consensus;

/** Every timeout. Safety depends on none of them, but for {@link #ALONE_MICROS}. */
final class Timing {
    static final long HEARTBEAT_MICROS = 50_000;

    /** To a follower that holds the whole log. One falls between two of an idle group's blocks, which are 250 ms apart. */
    static final long IDLE_HEARTBEAT_MICROS = 130_000;

    /** Between the appends to a follower that no commit is waiting for. */
    static final long BATCH_MICROS = 100_000;

    /** The longest wait between turns. It is more than a heartbeat, so a healthy follower never wakes for it. */
    static final long MAX_SLEEP_MICROS = 150_000;

    /** The most that one gap between turns counts for. */
    static final long MAX_GAP_MICROS = 160_000;

    /** A follower that was heard this recently can be handed the lead. */
    static final long FRESH_MICROS = 250_000;

    /** The least silence after which the first follower in line campaigns, unless entries follow one another closely. */
    static final long ELECTION_MICROS = 300_000;

    /** How late a heartbeat may be while they do, if nothing has been late for a while. Twice the {@link Lateness} is added. */
    static final long LEAST_GRACE_MICROS = 70_000;

    /** The same at other times. Whatever a replica's grace has beyond this is added to its other timeouts too. */
    static final long CALM_GRACE_MICROS = ELECTION_MICROS - IDLE_HEARTBEAT_MICROS;

    static final long MOST_GRACE_MICROS = 4_000_000;

    /**
     * The longest stall that a follower expects of its leader just because it has had such stalls itself. The others may need
     * its vote, so beyond this it goes by how late the leader has really been.
     */
    static final long PRESUMED_STALL_MICROS = 200_000;

    /** A follower helps another to replace its leader from this long before it would campaign itself. */
    static final long DOUBT_MICROS = 50_000;

    /** Between one follower in line and the next, so that they seldom split the vote. */
    static final long STAGGER_MICROS = 15_000;

    /** What a peer is given beyond the usual while a batch of its own arrives slowly. A full link may resend after 200 ms. */
    static final long ARRIVAL_MICROS = 250_000;

    /** How long a leader's bytes stand in for its heartbeats before another leader is tried. */
    static final long FIRST_ARRIVAL_MICROS = 1_000_000;

    /** The same on a shared node, where other groups' bytes lie in between, as they would for the next leader. */
    static final long FIRST_SHARED_ARRIVAL_MICROS = 5_000_000;

    /** The longest that a peer's bytes stand in for a message of consensus. It may have changed its role since. */
    static final long LONGEST_ARRIVAL_MICROS = 120_000_000;

    /** What a campaign is given before it is tried again. It doubles with each one that yields no leader. */
    static final long CAMPAIGN_MICROS = 100_000;

    /**
     * How long a follower lets another's pre-vote run before it tries its own. A candidate that needs longer than this to hear
     * its answers would make a slow leader.
     */
    static final long MAKE_WAY_MICROS = 40_000;
    /** Between requests for votes that have not come. */
    static final long ASK_AGAIN_MICROS = 40_000;

    /** The same for pre-votes at first, since a refusal then means only that the voter noticed a moment later. */
    static final long ASK_SOON_MICROS = 10_000;

    /** The silence after which a leader stops counting on a follower. */
    static final long QUORUM_MICROS = 500_000;

    /** The longest that one try at a handover holds up proposals. */
    static final long HANDOVER_MICROS = 300_000;

    /** How long the preferred replica must keep up before it is handed the lead. */
    static final long HAND_BACK_MICROS = 3_000_000;

    /** Between one group of a shared node and the next in that. A node that has not led yet is slow at it, and learns on the first. */
    static final long HAND_BACK_GAP_MICROS = 500_000;

    /** A write that takes longer marks the disk as slow. */
    static final long SLOW_WRITE_MICROS = 500_000;

    /** How long a replica declines handovers after a slow write or a spell of overload. */
    static final long RELUCTANCE_MICROS = 30_000_000;

    /** The same if it was leading. Keeping up as a follower says little, and each vain return stalls every group's replies. */
    static final long LEADERS_RELUCTANCE_MICROS = 600_000_000;

    /** The same after its shared node was overloaded, as by a bulk load. Leads that stay scattered cost the voters a fifth more. */
    static final long BRIEF_RELUCTANCE_MICROS = 15_000_000;

    /** How long a replica that knows of no other listens before it leads. A peer's dial and its backoff take 1.5 s at most. */
    static final long ALONE_MICROS = 2_000_000;

    /** The same, while nodes are in the middle of introducing themselves. */
    static final long LONGEST_ALONE_MICROS = 20_000_000;

    /** How long a replica with no vote and the best log leaves the election to those that have one. */
    static final long STAND_IN_MICROS = 1_000_000;

    /** How long a replica ignores an ill leader or candidate, and from when it does so again if no other has been elected. */
    static final long SHUN_MICROS = 400_000;

    static final long SHUN_AGAIN_MICROS = 3_000_000;

    /** How long an operator's override waits for a majority. */
    static final long OVERRIDE_MICROS = 10_000_000;

    /** How long a stopping replica tries to leave its baton, and a leader gives its next process to claim it. */
    static final long BATON_MICROS = 1_000_000;

    /** The slowest network that a large entry is expected to cross: 40 MB a second, shared by all followers. */
    static final long BYTES_PER_MICRO = 40;

    private Timing() {}
}
