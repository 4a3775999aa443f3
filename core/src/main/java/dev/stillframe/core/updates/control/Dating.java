package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads from the nodes' clocks the frames at which the {@link Signers} of an epoch begin and end. */
final class Dating {
    private final Node node;
    private final Directory directory;
    private final RollCall roll;
    private long wishId;
    private long wishedAtClock;
    private long lastEnd;

    Dating(Node node, Directory directory, RollCall roll) {
        this.node = node;
        this.directory = directory;
        this.roll = roll;
    }

    /** Whether some key or number of votes has left with an epoch, and has no last frame yet. */
    static boolean isDue(Directory directory) {
        Signers signers = directory.signers();
        return signers.retiringUntil() > 0
                && (signers.hasOpenVoters() || !directory.keysWithNoEnd().isEmpty());
    }

    /** Until no read can have a frame from before a wish. A smaller majority that begins then counts for no frame that the cluster had. */
    @Nullable
    Wait untilReadsHaveEnded(Wish wish) {
        if (wishedAtClock == 0 || wishId != wish.id()) {
            wishId = wish.id();
            wishedAtClock = roll.clocks().getMax();
        }
        long leftMicros = wishedAtClock - oldestFrame();
        return leftMicros <= 0
                ? null
                : new Wait("the reads that are under way", List.of(Math.ceilDiv(leftMicros, 1_000_000) + " s"), true);
    }

    /** For an epoch that is about to be agreed. If it changes the votes, every group has settled under the present ones. */
    Signers begun(Signers known, Transition transition, List<byte[]> newKeys) {
        Signers signers = transition.changesVotes() ? known.withVotersEnded(newestFrame()) : known;
        return retiring(signers.withVoters(transition.before(), transition.after(), oldestFrame())
                .withKeysBegun(newKeys, oldestFrame()));
    }

    /** What an epoch retires counts for a little longer, should the controller get no further. */
    Signers retiring(Signers signers) {
        return signers.withRetiringUntil(roll.clocks().getMax() + Signers.RETIRING_MICROS);
    }

    /** For an epoch that every node within reach has taken. Ends what it has retired, and waits until that end has passed. */
    @Nullable
    Wait untilEnded() {
        if (isDue(directory)) {
            Signers signers = directory.signers();
            Wait unsettled = signers.hasOpenVoters() ? roll.untilSettled() : null;
            if (unsettled != null) {
                return unsettled;
            }
            lastEnd = newestFrame();
            Signers ended = signers.withVotersEnded(lastEnd).withKeysEnded(directory.keysWithNoEnd(), lastEnd);
            directory.learn(new Epoch(node.topology(), ended, new byte[0]));
        }
        return node.clock().now() > lastEnd
                ? null
                : new Wait("the last frames of what has left", List.of("a moment"), true);
    }

    private long oldestFrame() {
        return Signers.oldestFrameInUse(roll.clocks().getMin(), node.limits());
    }

    private long newestFrame() {
        return roll.clocks().getMax() + Signers.FRAME_MARGIN_MICROS;
    }
}
