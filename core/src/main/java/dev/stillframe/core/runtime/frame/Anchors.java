package dev.stillframe.core.runtime.frame;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ties stamps to this node's monotonic clock, with no trust in any other clock. Nothing in it ever changes.
 *
 * <p>An anchor of an era says that at some time here, nothing above a stamp was stored. An attestation of that era with a higher frame
 * must be younger, so all that its group had acknowledged by then is at or below that stamp, or the attestation's low. One round thus dates
 * every group. A group can also date itself, which needs no timekeeper.
 */
final class Anchors {
    static final long UNKNOWN = Long.MAX_VALUE;

    private static final int MOST = 128;

    /** Anchors that are older than twice this are thinned to about one in this time. */
    private static final long SPACING_MICROS = 40_000;

    record Anchor(long era, long atMicros, long stamp) {
        static final Anchor NONE = new Anchor(Era.ALONE, Long.MIN_VALUE, 0);
    }

    /** What a group has said of itself: the youngest that the stable frame has reached, the next for it to reach, and the last. */
    private record Own(Anchor reached, Anchor next, Anchor youngest) {
        static final Own NONE = new Own(Anchor.NONE, Anchor.NONE, Anchor.NONE);

        Anchor reachedBy(long frame) {
            return youngest.stamp() <= frame
                    ? youngest
                    : next.stamp() <= frame ? next : reached.stamp() <= frame ? reached : Anchor.NONE;
        }

        long since(long atMicros) {
            Anchor first = reached.atMicros() >= atMicros ? reached : next.atMicros() >= atMicros ? next : youngest;
            return first.atMicros() >= atMicros ? first.stamp() : UNKNOWN;
        }
    }

    /** In the order of their times. */
    private final Anchor[] ofEras;

    /** By group, as far as any has spoken. */
    private final @Nullable Own[] ofGroups;

    private final Anchor last;
    private final long distrustedUntil;

    private Anchors(Anchor[] ofEras, @Nullable Own[] ofGroups, Anchor last, long distrustedUntil) {
        this.ofEras = ofEras;
        this.ofGroups = ofGroups;
        this.last = last;
        this.distrustedUntil = distrustedUntil;
    }

    /** None, and it will take none from up to a time, since the monotonic clock may have stood still. */
    static Anchors after(long distrustedUntil) {
        return new Anchors(new Anchor[0], new Own[0], Anchor.NONE, distrustedUntil);
    }

    Anchors withEra(long era, long stamp, long atMicros) {
        if (atMicros <= (ofEras.length == 0 ? distrustedUntil : ofEras[ofEras.length - 1].atMicros())) {
            return this;
        }

        var added = new Anchor(era, atMicros, stamp);
        List<Anchor> kept = new ArrayList<>(ofEras.length + 1);
        for (int i = ofEras.length == MOST ? 1 : 0; i < ofEras.length; i++) {
            long at = ofEras[i].atMicros();
            if (kept.isEmpty()
                    || atMicros - at < 2 * SPACING_MICROS
                    || at - kept.getLast().atMicros() >= SPACING_MICROS) {
                kept.add(ofEras[i]);
            }
        }
        kept.add(added);
        return new Anchors(kept.toArray(Anchor[]::new), ofGroups, younger(added), distrustedUntil);
    }

    /** At the time, the group had sealed nothing after the stamp. */
    Anchors withGroup(int group, long stamp, long atMicros, long stable) {
        Own own = ownOf(group);
        if (atMicros <= Math.max(distrustedUntil, own.youngest().atMicros())) {
            return this;
        }

        var added = new Anchor(Era.ALONE, atMicros, stamp);
        // A frame that stands still must not keep an anchor that is too old to be of use.
        boolean awaited = own.next().stamp() > stable && own.next().stamp() < stamp;
        @Nullable Own[] changed = Arrays.copyOf(ofGroups, Math.max(ofGroups.length, group + 1));
        changed[group] = new Own(own.reachedBy(stable), awaited ? own.next() : added, added);
        return new Anchors(ofEras, changed, younger(added), distrustedUntil);
    }

    /** The youngest of all. */
    Anchor last() {
        return last;
    }

    /** A frame that has all that a group had acknowledged by a time, or {@link #UNKNOWN}. */
    long acknowledgedBy(int group, Attestation newest, long atMicros) {
        long least = ownOf(group).since(atMicros);
        for (int i = ofEras.length - 1; i >= 0 && ofEras[i].atMicros() >= atMicros; i--) {
            Anchor anchor = ofEras[i];
            for (Attestation attestation = newest;
                    attestation != null && attestation.high() > anchor.stamp();
                    attestation = attestation.earlier()) {
                least = attestation.era() == anchor.era()
                        ? Math.min(least, Math.max(anchor.stamp(), attestation.low()))
                        : least;
            }
        }
        return least;
    }

    /** The latest time by which a frame has all that was acknowledged by the groups whose attestations cover it in an era. */
    long dateOf(long frame, long era) {
        for (int i = ofEras.length - 1; i >= 0; i--) {
            if (ofEras[i].era() == era && ofEras[i].stamp() < frame) {
                return ofEras[i].atMicros();
            }
        }
        return Long.MIN_VALUE;
    }

    /** The same for one group, by its own account. */
    long dateInGroup(long frame, int group) {
        return ownOf(group).reachedBy(frame).atMicros();
    }

    private Own ownOf(int group) {
        Own own = group < ofGroups.length ? ofGroups[group] : null;
        return own == null ? Own.NONE : own;
    }

    private Anchor younger(Anchor added) {
        return added.atMicros() > last.atMicros() ? added : last;
    }
}
