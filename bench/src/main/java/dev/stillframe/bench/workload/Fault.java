package dev.stillframe.bench.workload;

/**
 * One {@code [[fault]]}.
 *
 * @param atS its start, counted from the end of the warm-up
 * @param group {@link #ALL_GROUPS}, {@link #NEXT_GROUP}, or a service whose first shard's group is struck
 * @param percent the share of packets that are lost
 * @param mostBadSeconds how many it may cost, or {@link #UNJUDGED}
 */
public record Fault(
        double atS, double forS, Kind kind, Who who, String group, int lagMs, int percent, int mostBadSeconds) {
    public static final String ALL_GROUPS = "all";

    /** Of a random fault: these take turns over the groups, and pass over the sheltered nodes. */
    public static final String NEXT_GROUP = "the next group";

    public static final int UNJUDGED = Integer.MAX_VALUE;

    /** What happens to a victim. */
    public enum Kind implements Labelled {
        KILL,
        PAUSE,
        LAG,
        PARTITION,
        STOP,
        WIPE,
        REPLACE,
        /** As when a machine loses its power: the process falls silent, and nothing closes its connections. */
        OUTAGE,
        LOSSY,
        LATE,
        DEPLOY,
        ROLL;

        /** Whether the victim's process ends, and a new one starts when the fault is over. */
        public boolean endsProcess() {
            return switch (this) {
                case KILL, STOP, WIPE, REPLACE, OUTAGE, ROLL -> true;
                case PAUSE, LAG, PARTITION, LOSSY, LATE, DEPLOY -> false;
            };
        }

        /** Whether the file says whom it strikes. The other kinds concern {@link Who#EVERY} node, or every node of a group. */
        public boolean takesWho() {
            return this != LATE && this != DEPLOY && this != ROLL;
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
        READER_THIRD,
        /** The voters and readers of the first zone. */
        ZONE,
        /** No file says this: see {@link Kind#takesWho}. */
        EVERY;

        public boolean isAmongReaders() {
            return this == READER || this == READER_THIRD;
        }

        public boolean takesGroup() {
            return !isAmongReaders() && this != ZONE;
        }
    }

    /** One that loses no packets, and whose bad seconds only its phase judges. */
    public Fault(double atS, double forS, Kind kind, Who who, String group, int lagMs) {
        this(atS, forS, kind, who, group, lagMs, 0, UNJUDGED);
    }

    Fault stretched(double factor) {
        return new Fault(atS * factor, forS * factor, kind, who, group, lagMs, percent, mostBadSeconds);
    }

    public boolean drawn() {
        return group.equals(NEXT_GROUP);
    }

    /** What like faults have in common. */
    public String what() {
        return kind.takesWho() ? kind.label() + " " + who.label() : kind.label();
    }

    public String describe() {
        boolean hasGroup = kind == Kind.LATE || (kind.takesWho() && who.takesGroup());
        return "%s%s at %.0f s".formatted(what(), hasGroup ? " of " + group : "", atS);
    }
}
