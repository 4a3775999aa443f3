package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group's promise to the deployment or drop that is between its two rounds: no other, and no move, resharding or removal of a
 * group, begins before that has ended. It lapses, since the node that took it may die. It is one row.
 *
 * @param holder names the command, so that one which is run again goes on with it
 * @param broughtJar whether no other try at this deployment can have needed its jar
 * @param tries those of a deployment that have passed their first round here, and not given up
 */
public record Reservation(String holder, long untilStamp, boolean broughtJar, List<Long> tries) {
    /** Its command's node renews it while it waits for other groups. */
    public static final long LEASE_MICROS = 4_000_000;

    /** The refusal of a command that has waited in vain for its turn. */
    public static final String TAKEN = "another `deploy` or `drop` is under way; try again when that is done";

    public static String holderOf(Release release) {
        return "deploy " + release.application() + " " + release.version() + " " + release.spread();
    }

    public static String holderOfDrop(String name) {
        return "drop " + name;
    }

    public static String nameDroppedBy(String holder) {
        return holder.substring(holder.indexOf(' ') + 1);
    }

    /** Also one that has lapsed. */
    public static @Nullable Reservation of(Rows state) {
        byte[] row = state.get(key());
        if (row == null) {
            return null;
        }
        Decoder in = new Decoder(row);
        return new Reservation(
                in.string(), in.varint(), in.bool(), in.remaining() > 0 ? in.list(Decoder::i64) : List.of());
    }

    public static @Nullable Reservation inForce(Rows state, long stamp) {
        Reservation known = of(state);
        return known != null && stamp < known.untilStamp ? known : null;
    }

    /** Lapsed or not, since then nothing else has taken the group meanwhile. */
    public static @Nullable Reservation heldBy(Rows state, String holder) {
        Reservation known = of(state);
        return known != null && known.holder.equals(holder) ? known : null;
    }

    /** Those that may still begin their second round. A try that gives up must leave the group reserved for them. */
    public static List<Long> triesOf(Rows state, String holder, long stamp) {
        Reservation held = inForce(state, stamp);
        return held != null && held.holder.equals(holder) ? held.tries : List.of();
    }

    public static void end(WritableRows state, String holder) {
        if (heldBy(state, holder) != null) {
            state.delete(key());
        }
    }

    public Reservation renewedAt(long stamp) {
        return new Reservation(holder, stamp + LEASE_MICROS, broughtJar, tries);
    }

    public Reservation without(List<Long> abandoned) {
        return new Reservation(
                holder,
                untilStamp,
                broughtJar,
                tries.stream().filter(each -> !abandoned.contains(each)).toList());
    }

    public void store(WritableRows state) {
        Encoder row = new Encoder()
                .string(holder)
                .varint(untilStamp)
                .bool(broughtJar)
                .list(tries, (each, out) -> out.i64(each));
        state.put(key(), row.toBytes());
    }

    private static byte[] key() {
        return PlatformRow.RESERVATION.key().toBytes();
    }
}
