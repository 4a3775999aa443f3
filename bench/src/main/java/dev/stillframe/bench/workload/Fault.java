package dev.stillframe.bench.workload;

/**
 * One {@code [[fault]]}.
 *
 * @param atS its start, counted from the end of the warm-up
 * @param group {@link #ALL_GROUPS}, {@link #NEXT_GROUP}, or a service whose first shard's group is struck
 */
public record Fault(double atS, double forS, Kind kind, Who who, String group, int lagMs) {
    public static final String ALL_GROUPS = "all";

    /** Of a random fault: these take turns over the groups, and pass over the sheltered nodes. */
    public static final String NEXT_GROUP = "the next group";

    /** What happens to a victim. */
    public enum Kind implements Labelled {
        KILL,
        PAUSE,
        LAG,
        PARTITION,
        STOP,
        WIPE,
        REPLACE;

        /** Whether the victim's process ends, and a new one starts when the fault is over. */
        public boolean endsProcess() {
            return this == KILL || this == STOP || this == WIPE || this == REPLACE;
        }
    }

    /** Which replicas of a group are the victims. */
    public enum Who implements Labelled {
        LEADER,
        FOLLOWER,
        MINORITY,
        LEADER_MINORITY,

        /** The nodes whose number ends in the fault's own, whatever their roles. */
        TENTH,
        /** Any one reader, of whichever group. */
        READER,
        READER_THIRD;

        public boolean isAmongReaders() {
            return this == READER || this == READER_THIRD;
        }
    }

    public boolean drawn() {
        return group.equals(NEXT_GROUP);
    }

    public String describe() {
        return "%s %s%s at %.0f s"
                .formatted(kind.label(), who.label(), who.isAmongReaders() ? "" : " of " + group, atS);
    }
}
