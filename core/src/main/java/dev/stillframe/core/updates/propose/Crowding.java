package dev.stillframe.core.updates.propose;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.frame.Crowd;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.node.Node;

/**
 * Tells when a leader's updates are worth fewer and fuller blocks. A block costs every group far more than an update does, so
 * that is whenever many overlap. But clients that wait for each answer before they send again would only be slowed. They give
 * themselves away by arriving more slowly at once, and are then left alone for a while.
 *
 * <p>A dense crowd gets half the longest interval while its blocks are certified within that time. Otherwise the machines are busy or
 * far apart, and the longest one saves much for a small part of the wait. Shared nodes send and sync once for all their groups, so they
 * get an interval about as long as their round, for as long as {@link Strain} allows. A shorter one would only put each round behind the last.
 */
final class Crowding {
    private static final long WINDOW_MICROS = 500_000;
    private static final long LEFT_ALONE_MICROS = 15_000_000;

    /** A group takes the others to be as busy as itself, but no more than this many. */
    private static final int MOST_ALIKE = 24;
    /** Beyond this size, a smaller share of the updates makes a crowd dense. */
    private static final double USUAL_GROUPS = 12;
    /** A group's own updates make a crowd dense at this multiple of what makes one at all, and medium at half of that. */
    private static final int DENSE_MULTIPLE = 3;
    /** A crowd asks for seals ahead, so all its updates seem to overlap other groups'. That counts for only so long. */
    private static final long HEARSAY_MICROS = 10_000_000;

    private static final int SLOWED_PERCENT = 60;

    /** No interval would help a slower block, so its group must not slow the others. */
    private static final long HOPELESS_MICROS = 100_000;

    private static final int LEAST_TIMED_BLOCKS = 10;

    /** Among many groups, one always has a slow moment. */
    private static final int LEAST_SLOW_WINDOWS = 2;

    private final Node node;
    private final Horizon horizon;
    private Crowd asked = Crowd.NONE;
    /** It has asked for the fewest blocks, and this window will show what that does to the arrivals. */
    private boolean trying;

    private long windowEndsAt;
    private Crowd began = Crowd.NONE;
    private int arrivals;
    private int overlapping;
    private int overlappingHere;
    private long crowdedSince;
    private int arrivalsBefore;
    private long aloneUntil;
    private long lastSeal;
    private final Slowness beyondLeast = new Slowness();
    private final Slowness beyondHalf = new Slowness();
    private final Slowness beyondWhole = new Slowness();

    /** Whether blocks have lately taken longer than some time. */
    private static final class Slowness {
        private int blocks;

        /** How many more of this window's blocks were slow to be sealed than quick. */
        private int slowSeals;

        private int slowWindows;
        private long slowUntil;

        void count(boolean wasSlow) {
            blocks++;
            slowSeals += wasSlow ? 1 : -1;
        }

        void endWindow(long now) {
            slowWindows = blocks >= LEAST_TIMED_BLOCKS && slowSeals > 0 ? slowWindows + 1 : 0;
            slowUntil = slowWindows >= LEAST_SLOW_WINDOWS ? now + LEFT_ALONE_MICROS : slowUntil;
            blocks = 0;
            slowSeals = 0;
        }

        boolean lasts(long now) {
            return now < slowUntil;
        }
    }

    Crowding(Node node, Horizon horizon) {
        this.node = node;
        this.horizon = horizon;
    }

    /** Hears of an update, and whether another is under way in this group, or in any. */
    void arrived(boolean overlapsHere, boolean overlapsAnywhere) {
        if (node.now() >= windowEndsAt) {
            beyondLeast.endWindow(node.now());
            beyondHalf.endWindow(node.now());
            beyondWhole.endWindow(node.now());
            decide();
            if (asked != Crowd.NONE) {
                horizon.announce(trying ? Crowd.DENSE : asked, WINDOW_MICROS + WINDOW_MICROS / 4);
            }
            windowEndsAt = node.now() + WINDOW_MICROS;
            began = horizon.announcedCrowd();
            arrivalsBefore = arrivals;
            arrivals = 0;
            overlapping = 0;
            overlappingHere = 0;
        }
        arrivals++;
        overlapping += overlapsHere || overlapsAnywhere ? 1 : 0;
        overlappingHere += overlapsHere ? 1 : 0;
    }

    /** Hears of this group's newest certified stamp. */
    void sealed(long stamp) {
        if (stamp > lastSeal) {
            lastSeal = stamp;
            long tookMicros = node.clock().now() - stamp;
            long longest = node.limits().micros(Limit.CROWDED_BLOCK_INTERVAL_MS);
            if (tookMicros < Math.max(HOPELESS_MICROS, 2 * longest)) {
                beyondLeast.count(tookMicros > node.settings().blockIntervalMicros());
                beyondHalf.count(tookMicros > longest / 2);
                beyondWhole.count(tookMicros > longest);
            }
        }
    }

    private void decide() {
        boolean unbroken = node.now() < windowEndsAt + WINDOW_MICROS;
        boolean slowed = unbroken && trying && 100L * arrivals < (long) SLOWED_PERCENT * arrivalsBefore;
        aloneUntil = slowed ? node.now() + LEFT_ALONE_MICROS : aloneUntil;
        crowdedSince = asked != Crowd.NONE ? crowdedSince : node.now();
        Crowd due = unbroken && node.now() >= aloneUntil ? due() : Crowd.NONE;
        // While another group's crowd lasts, there is nothing to compare with, and no need.
        boolean needless = !due.isDenserThan(began) || !due.isDenserThan(horizon.announcedCrowd());
        trying = !needless && due.isDenserThan(Crowd.THIN) && !asked.isDenserThan(Crowd.THIN);
        asked = needless && due.isDenserThan(asked) ? asked : due;
    }

    private Crowd due() {
        long groups = node.topology().groupNumbers().size();
        long threshold = node.limits().get(Limit.CROWDED_UPDATES);
        int counted = node.now() - crowdedSince < HEARSAY_MICROS ? overlapping : overlappingHere;
        long perSecond = counted * 1_000_000L / WINDOW_MICROS;
        if (perSecond * Math.min(MOST_ALIKE, groups) < threshold) {
            return Crowd.NONE;
        }

        // In a larger cluster each round costs more, and this group has a smaller share of the updates.
        double size = Math.max(1, groups / USUAL_GROUPS);
        double density = perSecond * size * size / (DENSE_MULTIPLE * threshold);
        if (beyondWhole.lasts(node.now())) {
            return Crowd.DENSE;
        }
        if (density < 0.5) {
            return Crowd.THIN;
        }
        boolean slow = beyondHalf.lasts(node.now()) || groups > MOST_ALIKE;
        if (node.topology().isHeld(node.self())) {
            return slow ? Crowd.MEDIUM : beyondLeast.lasts(node.now()) ? Crowd.BUSY : Crowd.THIN;
        }
        return density >= 1 && slow ? Crowd.DENSE : Crowd.MEDIUM;
    }
}
