package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.node.Node;

/**
 * What a group's attestations have promised about stamps that it has yet to use: up to some stamp, its work will follow a round of
 * the attestation's era, whoever leads it. So a read with a token need not hear from a late group that it does not touch.
 *
 * <p>Nothing of this is on disk. A new leader infers it from the last attestation that it knows of its group, by two rules. No pledge
 * reaches more than {@link #LONGEST_MICROS} beyond a seal, and a spell makes none until it has lasted {@link #RIPE_MICROS}.
 * Both are distances between stamps, so no clock has a part in keeping a pledge. The clock only says when to stop waiting.
 */
final class Pledge {
    /** A group that can no longer reach those timekeepers may pause for this long. */
    static final long LONGEST_MICROS = 900_000;

    /** More than the longest, so that by then all that earlier spells have pledged is over. */
    static final long RIPE_MICROS = 1_500_000;

    private final Node node;
    private final Eras eras;
    private final long inherited;

    // Work that is stamped up to `until` must follow a round of this era, and give none to any further group.
    private Era era = Era.NONE;
    private int groups;
    private long until;

    /** No work may be stamped up to this, since it may be pledged to timekeepers that are not known. */
    private long blindUntil;

    private boolean guessing = true;

    /** {@code inherited} is above all that earlier leaders have sealed. */
    Pledge(Node node, Eras eras, long inherited) {
        this.node = node;
        this.eras = eras;
        this.inherited = inherited;
        this.blindUntil = inherited + LONGEST_MICROS;
    }

    /** Takes the newest attestation that this node has of its group. */
    void inherit(Attestation last) {
        if (!guessing || last.high() == 0 || last.high() >= inherited || last.high() + RIPE_MICROS <= inherited) {
            return;
        }
        Era named = eras.withId(last.era());
        if (named.exists() || last.era() == Era.ALONE) {
            guessing = false;
            era = named;
            groups = last.groups();
            until = named.exists() ? blindUntil : 0;
            blindUntil = last.isRipe() ? 0 : last.until();
        }
    }

    /** Returns an attestation's {@link Attestation#until}, and is bound by it from now on. */
    long make(Era of, int knownGroups, long low, long high, long wanted) {
        if (of.exists() && high - low >= RIPE_MICROS) {
            guessing = false;
            era = of;
            groups = knownGroups;
            until = Math.max(until, Math.clamp(wanted, high, high + LONGEST_MICROS));
            return until;
        }
        return Math.max(high, of.id() == era.id() && knownGroups == groups ? blindUntil : end());
    }

    /** The era whose round lets work in before the {@link #end}, or none. */
    Era era() {
        return era;
    }

    /** Whatever may give work to a new group must be stamped above this, since readers of the pledge may not know of that. */
    long narrowUntil() {
        return groups == node.topology().groupBound() ? 0 : until;
    }

    /** Work must be stamped above this, even if it has followed such a round. */
    long blindUntil() {
        return blindUntil;
    }

    /** Any other work must be stamped above this. */
    long end() {
        return Math.max(blindUntil, until);
    }
}
