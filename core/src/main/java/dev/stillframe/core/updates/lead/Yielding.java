package dev.stillframe.core.updates.lead;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Execution;
import dev.stillframe.core.updates.block.ReadFrame;
import org.jspecify.annotations.Nullable;

/** How long one update lets the {@link Claims} of older ones go first. */
final class Yielding {
    private final Node node;

    /** Until when it waits for any claim. */
    private final long patientUntil;

    /** From when it waits for none. A claimant may be held up by what its claim cannot name, such as a slow reader. */
    private final long yieldsUntil;

    /** The frame of the last claim that it waited for. */
    private long yieldedFrame = RecentWrites.NO_FRAME;

    /** Until when it waits for claims on ids or the time, once it has begun to. */
    private long yieldsTurnUntil = Long.MAX_VALUE;

    Yielding(Node node, long deadlineAt) {
        this.node = node;
        // It keeps time for its commit and a reply that a silent group holds up, but always waits for a quick chain.
        long allowed = deadlineAt - node.now();
        long hold = node.limits().micros(Limit.HOLD_MS);
        this.patientUntil = node.now() + Math.max(allowed / 5, allowed - 2 * hold);
        this.yieldsUntil = Math.max(patientUntil, deadlineAt - hold - hold / 4);
    }

    /** Whether a run must wait, since it would spoil a claim. {@code at} is where its reads ran, if it called any. */
    boolean mustWait(BlockBuilder builder, Execution execution, @Nullable ReadFrame at) {
        long frame = at == null ? RecentWrites.NO_FRAME : at.frame();
        // Updates that share no row need ids and the time too, and any number of claimants may wait for a slow group.
        boolean outOfTurn =
                builder.areTurnsWaived() || (yieldsTurnUntil != Long.MAX_VALUE && hasYieldedEnough(builder));
        BlockBuilder.Claim spoilt = builder.claimAgainst(
                execution.transaction(),
                frame,
                claim -> !(outOfTurn && claim.readSet().needTurn()) && yieldsTo(claim, at));
        if (spoilt != null) {
            yieldedFrame = spoilt.frame();
            if (spoilt.readSet().needTurn()) {
                yieldsTurnUntil =
                        Math.min(yieldsTurnUntil, node.now() + node.limits().micros(Limit.HOLD_MS) / 2);
            }
            return true;
        }
        if (outOfTurn) {
            builder.waiveTurns();
        }
        return false;
    }

    /** Its reply will wait for a late group too, though not for one that has long been silent. */
    private boolean hasYieldedEnough(BlockBuilder builder) {
        long hold = node.limits().micros(Limit.HOLD_MS);
        return node.now() >= yieldsTurnUntil
                || node.topology().groupNumbers().stream()
                        .mapToLong(group -> builder.stamp() - builder.sealOf(group))
                        .anyMatch(late -> late > hold / 2 && late <= 2 * hold);
    }

    /** Once its patience is spent, it waits only for groups that it has read itself, and not into the time that its reply may need. */
    private boolean yieldsTo(BlockBuilder.Claim claim, @Nullable ReadFrame at) {
        // Two tries that each waited for the other's frame would wait for ever.
        if (claim.carried() && (at != null || claim.frame() != yieldedFrame)) {
            return false;
        }
        return node.now() < patientUntil
                || (at != null
                        && node.now() < yieldsUntil
                        && claim.awaited().stream()
                                .noneMatch(group ->
                                        group != node.group() && at.heights().next(group) != group));
    }
}
