package dev.stillframe.core.updates.propose;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.Tombstone;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The end of a call's name, which says when and for which cluster the call was made. It need not be true. A call is barred no
 * earlier than its date, and its tries are refused from a while after its date, so they are refused before the tombstone is gone.
 *
 * @param cluster empty if its client has yet to be told
 */
record CallDate(String cluster, long stamp) {
    /** No cluster keeps a tombstone or a receipt for less. They age by running time, which never outruns the stamps. */
    private static final long LIFE_MICROS = 300_000_000;

    /** A receipt outlasts {@link #LIFE_MICROS} by more than this, so it is there for as long as its call can be settled. */
    private static final long AHEAD_MICROS = 2_000_000;

    private static final Pattern FORM = Pattern.compile("[^@]*@([0-9a-f]{16}|):([0-9]{1,18})");

    static @Nullable CallDate of(Request call) {
        Matcher parts = call.callId() == null ? null : FORM.matcher(call.callId());
        return parts != null && parts.matches() ? new CallDate(parts.group(1), Long.parseLong(parts.group(2))) : null;
    }

    /** A restored cluster has a name of its own. */
    static String nameOf(Settings settings) {
        Encoder secret = new Encoder().string("stillframe calls").bytes(settings.foundingSecret());
        return HexFormat.of().formatHex(Sha256.of(secret.toBytes()), 0, Long.BYTES);
    }

    /** Refuses a try whose bar may have expired or lie in a history that this cluster lacks, or whose receipt would expire too soon. */
    void requireCurrent(String own, BlockRun run) throws Refusal {
        boolean ours = cluster.isEmpty() ? run.catalog().lost().isEmpty() : cluster.equals(own);
        if (!ours || isOld(run)) {
            throw misdated("too old, or is for another cluster", own, run);
        }
        if (stamp > run.stamp() + AHEAD_MICROS) {
            // Clients know by these words that the name may yet be taken.
            throw misdated("dated ahead", own, run);
        }
    }

    private static Refusal misdated(String how, String own, BlockRun run) {
        return new Refusal(
                Code.CONFLICT,
                "this call is " + how + ": to try again, give it a new Stillframe-Call that ends with @" + own + ":"
                        + run.stamp());
    }

    /** Refuses a tombstone that could be gone while tries are still taken. */
    void requireReached(BlockRun run) throws Refusal {
        if (stamp > run.stamp()) {
            throw new Refusal(Code.UNAVAILABLE, "this call cannot be settled before the date in its Stillframe-Call");
        }
    }

    /** Refuses a new tombstone once a try's receipt may have expired. Today's limit on keys cannot tell, since it may have been raised. */
    void requireRemembered(BlockRun run) throws Refusal {
        if (isOld(run)) {
            throw new Refusal(Tombstone.FORGOTTEN);
        }
    }

    private boolean isOld(BlockRun run) {
        return stamp < run.stamp() - LIFE_MICROS;
    }
}
