package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.runtime.link.Ration;
import dev.stillframe.core.runtime.node.Node;
import java.util.function.BooleanSupplier;

/**
 * How much of a node's time may go to reads that fetch. To fetch is a fallback that costs several times what it replaces,
 * and takes the threads that would end the need for it: a reader's feed, and the voters' consensus. So a read is let in at
 * its first fetch only while there is time to spare, and then gets all that it needs. Any thread may call this.
 *
 * <p>What a read costs is known only later, and falls mostly on other nodes. So it leaves a <em>deposit</em>, which it gets
 * back if it ends promptly. While the groups are slow to answer, few reads are let in, however idle this node is.
 * While they are prompt, only a part of a large deposit is asked in advance, so that a burst of cheap reads gets in.
 *
 * <p>A <em>trickle</em> of reads is let in whatever they cost. On a node that has just started, or beside a group that is
 * down, a few reads look dear and are no overload. A stand-in's reads of a group that does not answer have a trickle of
 * their own and nothing else, so that they take no room from the reads of other groups. A read that ends promptly gives its place
 * in the trickle back, unless the node's own time is spent, so deposits that slow reads have lost do not shut out quick ones.
 */
public final class FetchBudget {
    public static final long REFUSED = -1;

    /** The deposit of a read that has come in with the trickle. */
    private static final long TRICKLED = 0;

    /** The part of one thread that each kind of node may spend, its deposit, and the part of that which it asks in advance. */
    private enum Share {
        /** It keeps up, but lacks some rows. */
        READER(60, 200, 200),
        /** It trails the cluster, so every read fetches, and its feed needs the time. */
        TRAILING_READER(10, 30_000, 3_000),
        /** It runs what the readers should. Its lanes' time counts too, since they take the cores that seals need. */
        STAND_IN(10, 125_000, 12_500);

        final int percent;
        final long depositMicros;
        final long advanceMicros;

        Share(int percent, long depositMicros, long advanceMicros) {
            this.percent = percent;
            this.depositMicros = depositMicros;
            this.advanceMicros = advanceMicros;
        }
    }

    /** Several round trips, on nodes whose turns are short. */
    private static final long PROMPT_MICROS = 50_000;
    /** A read may cost a batch to every group, so the trickle is thinner in a larger cluster. */
    private static final long TRICKLE_MICROS_FOR_EACH_GROUP = 5_000;

    /** So 50 reads at once may try again on a reader and 150 on a voter, and then 25 a second. */
    private static final long SECOND_TRY_MICROS = 40_000;

    /** Work that only may be quicker than waiting is done 400 times at once, and then 200 times a second. */
    private static final long SPECULATION_MICROS = 5_000;

    private final Node node;
    private final BooleanSupplier keepsUp;
    private final Ration time = new Ration(500_000);
    /** As {@link #time}, but without the deposits. */
    private final Ration ownTime = new Ration(500_000);

    private final Ration trickle = new Ration(2_000_000);
    private final Ration troubledTrickle = new Ration(2_000_000);
    private final Ration inFeedsStead = new Ration(2_000_000);
    private final Ration offers = new Ration(2_000_000);
    private final Ration secondTries;
    private volatile boolean lastWasPrompt;
    private volatile long refusedAt = Long.MIN_VALUE;

    FetchBudget(Node node, BooleanSupplier keepsUp) {
        this.node = node;
        this.keepsUp = keepsUp;
        this.secondTries = new Ration(node.settings().isReader() ? 2_000_000 : 6_000_000);
    }

    /** Whether this node runs reads of other groups only in the readers' stead. */
    public boolean isStandIn() {
        return !node.settings().isReader() && !node.topology().readers().isEmpty();
    }

    /** Lets one more read begin to fetch, and returns its deposit, or else {@link #REFUSED}. */
    public long admit(long now) {
        // In a cluster without readers, fetching is no fallback but the way to read.
        if (time.hasRoom(now) || node.topology().readers().isEmpty()) {
            long deposit = lastWasPrompt ? share().advanceMicros : share().depositMicros;
            time.spend(deposit, now);
            return deposit;
        }
        long deposit = takeFrom(trickle, now) ? TRICKLED : REFUSED;
        if (deposit == REFUSED) {
            refusedAt = now;
        }
        return deposit;
    }

    /** When it last had no room for a read. */
    public long refusedAt() {
        return refusedAt;
    }

    /** Hears that a read which was let in has ended. */
    public void settle(long deposit, long admittedAt, long now) {
        boolean prompt = now - admittedAt <= PROMPT_MICROS;
        if (prompt != lastWasPrompt) {
            lastWasPrompt = prompt;
        }
        if (prompt && deposit == TRICKLED && ownTime.hasRoom(now)) {
            trickle.spend(-trickleMicros(), now);
        } else if (prompt) {
            giveBack(deposit, now);
        } else if (deposit == share().advanceMicros) {
            time.spend(share().depositMicros - deposit, now);
        }
    }

    public void giveBack(long deposit, long now) {
        time.spend(-deposit, now);
    }

    /** Whether one more of a stand-in's reads may wait for a group that does not answer. */
    public boolean admitToTroubledGroup(long now) {
        return takeFrom(troubledTrickle, now);
    }

    /** Whether a read that found no room may ask again shortly, when a burst's first reads have shown what they cost. */
    public boolean allowsSecondTry(long now) {
        return take(secondTries, SECOND_TRY_MICROS, now);
    }

    /** Whether the last read to end got its deposit back. */
    public boolean isPrompt() {
        return lastWasPrompt;
    }

    public void spend(long micros, long now) {
        long owedMicros = micros * 100 / share().percent;
        time.spend(owedMicros, now);
        ownTime.spend(owedMicros, now);
    }

    /** Whether rows that a feed is late with may be fetched instead. It is most often late because its group is busy. */
    boolean admitInFeedsStead(int lookups, long now) {
        return take(inFeedsStead, lookups * SPECULATION_MICROS, now);
    }

    /** Whether a read that is slow here may be offered to another node as well. When many are slow, that node's are too. */
    public boolean admitOffer(long now) {
        return take(offers, SPECULATION_MICROS, now);
    }

    private static boolean take(Ration ration, long micros, long now) {
        boolean room = ration.hasRoom(now);
        if (room) {
            ration.spend(micros, now);
        }
        return room;
    }

    private boolean takeFrom(Ration ration, long now) {
        return take(ration, trickleMicros(), now);
    }

    private long trickleMicros() {
        return TRICKLE_MICROS_FOR_EACH_GROUP * node.topology().groupCount();
    }

    private Share share() {
        if (!node.settings().isReader()) {
            return Share.STAND_IN;
        }
        return keepsUp.getAsBoolean() ? Share.READER : Share.TRAILING_READER;
    }
}
