package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.group.catalog.Candidates;
import dev.stillframe.core.group.catalog.Candidates.Candidate;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.StateQuota;
import dev.stillframe.core.updates.loan.RowLoans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that a release can read all that its group will hold when it is activated. First its {@linkplain Fences
 * fence} goes up, and then it {@linkplain Reread reads} what was there before. If the fence has lapsed by the activation,
 * both are done again.
 */
final class DataCheck {
    /** A fence outlives its deployer by this much, which is enough for both rounds. */
    private static final long FENCE_MICROS = 65_000_000;

    private static final long RENEWAL_MICROS = 5_000_000;

    /** How long the messages that were under way before the fence get to arrive. */
    private static final long DRAIN_MICROS = 3_000_000;

    private final Ledger ledger;
    private final RowLoans loans;
    private final StateQuota quota;
    private final Rereads rereads;
    private final boolean activating;
    private final Consent consent;

    DataCheck(Ledger ledger, RowLoans loans, StateQuota quota, Rereads rereads, boolean activating, Consent consent) {
        this.loans = loans;
        this.quota = quota;
        this.consent = consent;
        this.ledger = ledger;
        this.rereads = rereads;
        this.activating = activating;
    }

    /** Null until it is known. */
    @Nullable
    List<String> obstacles(BlockBuilder builder, Placement next) {
        Release release = next.release();
        Placement deployed = builder.run().catalog().placementOf(release.application());
        if (Reread.isNeeded(builder.run().state(), deployed, next, consent)) {
            return behindFence(builder, deployed, next);
        }
        if (!activating) {
            Candidates.put(builder.writes(), Candidate.unfenced(release));
        }
        return List.of();
    }

    private @Nullable List<String> behindFence(BlockBuilder builder, @Nullable Placement deployed, Placement next) {
        Release release = next.release();
        long epoch = builder.run().regime().epoch();
        Candidate known = Candidates.find(builder.run().state(), release, consent);
        if (known == null || !known.isFencedAt(builder.stamp()) || known.epoch() != epoch) {
            // What is written under an earlier loan would pass neither the fence nor the reading.
            if (loans.callIn(builder.run().state(), builder.run().catalog(), release.application())) {
                raise(builder, release, builder.stamp(), false);
            }
            return null;
        }
        if (known.untilStamp() < builder.stamp() + FENCE_MICROS - RENEWAL_MICROS) {
            raise(builder, release, known.fromStamp(), known.checked());
        }
        if (known.checked()) {
            return List.of();
        }
        Rows logged = ledger.tip().state();
        Reread.Verdict verdict =
                ledger.tip().stamp() < known.fromStamp() ? null : rereads.verdict(logged, deployed, next, known);
        if (verdict == null || (verdict.mayPass() && builder.stamp() < known.fromStamp() + DRAIN_MICROS)) {
            return null;
        }
        if (verdict.obstacles().isEmpty()) {
            // Other groups have gone ahead of one that activates or is quarantined.
            String cramped = activating || builder.run().catalog().isQuarantined()
                    ? null
                    : quota.whyNoRoomForKeys(builder, verdict.newKeyBytes());
            if (cramped != null) {
                return List.of(cramped);
            }
            raise(builder, release, known.fromStamp(), true);
        }
        return verdict.obstacles();
    }

    private void raise(BlockBuilder builder, Release release, long fromStamp, boolean checked) {
        long epoch = builder.run().regime().epoch();
        Candidates.put(
                builder.writes(),
                new Candidate(release, fromStamp, builder.stamp() + FENCE_MICROS, epoch, checked, consent));
        builder.want();
    }
}
