package dev.stillframe.core.updates.reproduce;

import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.function.IntSupplier;

/**
 * While some of a leader's followers run another release, one of those reproduces each block too, since replicas of one release would
 * agree on its mistakes. A group must go on without any minority, so once they have kept a block waiting, none waits until they are
 * prompt again.
 */
final class SecondOpinion {
    /** From when the leader's own release has reproduced a block. */
    private static final long PATIENCE_MICROS = 200_000;

    /** An excuse lapses after this long with no block, since nothing then shows that they are still slow. */
    private static final long EXCUSE_MICROS = 2_000_000;

    private final Node node;
    private final IntSupplier followers;

    /** The last of them that was prompt. */
    private int prompt;

    private long excusedUntil = Long.MIN_VALUE;

    /** A block that did not wait, by whose finding they can show that they are prompt. */
    private byte[] trialDigest = {};

    private long trialAt = Long.MIN_VALUE;

    /** @param followers the voters that run another release and keep up with the log, a bit for each */
    SecondOpinion(Node node, IntSupplier followers) {
        this.node = node;
        this.followers = followers;
    }

    /** A bit for each who could give it. */
    int all() {
        return followers.getAsInt();
    }

    /** The bit of whom to ask first, or 0. */
    int first(int usual) {
        int all = all();
        return (all & 1 << usual) != 0
                ? 1 << usual
                : (all & 1 << prompt) != 0 ? 1 << prompt : Integer.lowestOneBit(all);
    }

    /** Hears any finding, and returns whether it is a second opinion. It is {@code inTime} if its block is undecided. */
    boolean hear(int replica, Finding finding, boolean inTime) {
        boolean counts = (all() & 1 << replica) != 0;
        if (counts
                && (inTime
                        || (Arrays.equals(finding.digest(), trialDigest)
                                && node.now() < trialAt + PATIENCE_MICROS / 2))) {
            prompt = replica;
            excusedUntil = Long.MIN_VALUE;
        }
        return counts;
    }

    /** Whether they have kept a block waiting, and have not been prompt since. */
    boolean isExcused() {
        return node.now() < excusedUntil;
    }

    /** Whether a block that only the leader's release has reproduced must still wait. If not, it enters the log. */
    boolean isAwaited(byte[] digest, long reproducedAt) {
        if (all() == 0) {
            return false;
        }
        if (!isExcused() && !node.timers().isDue(reproducedAt + PATIENCE_MICROS)) {
            return true;
        }
        if (isExcused() && node.now() >= trialAt + PATIENCE_MICROS) {
            trialAt = node.now();
            trialDigest = digest;
        }
        excusedUntil = node.now() + EXCUSE_MICROS;
        return false;
    }
}
