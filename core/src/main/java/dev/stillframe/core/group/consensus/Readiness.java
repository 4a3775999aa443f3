package dev.stillframe.core.group.consensus;

/** How a follower would take to being handed the lead, from worst to best. */
enum Readiness {
    UNAVAILABLE,
    /** Its disk or its links were slow of late, or it was told to hand over. It will do if the leader has to go. */
    RELUCTANT,
    WILLING;

    static final Readiness[] ALL = values();
}
