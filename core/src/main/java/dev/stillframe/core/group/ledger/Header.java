package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.state.Snapshot;
import java.util.Arrays;

/**
 * All that a height's digest covers.
 *
 * @param format 1 if the block held only commands. Such a header has no hash of changes, and its regime is not stored
 * @param term the term of the leader that proposed the block
 * @param effects the hash of the block's calls, their results, and its changes to the rows that no read uses
 * @param changes the {@link Changes#hash} of its other changes
 * @param root the state's root hash after the block
 */
public record Header(
        int format,
        long height,
        long term,
        long stamp,
        Regime regime,
        Tally tally,
        byte[] previous,
        byte[] effects,
        byte[] changes,
        byte[] root) {
    public static final int FORMAT = 2;

    public static final int MOST_BYTES = 232;

    private static final byte[] NO_HASH = new byte[Sha256.BYTES];

    /** Height 0 of every group. */
    public static Header origin(Snapshot state) {
        return ofCommands(0, 0, 0, Tally.ZERO, NO_HASH, NO_HASH, state.rootHash());
    }

    /** A header of format 1. */
    public static Header ofCommands(
            long height, long term, long stamp, Tally tally, byte[] previous, byte[] effects, byte[] root) {
        return new Header(1, height, term, stamp, Regime.FIRST, tally, previous, effects, NO_HASH, root);
    }

    public static Header read(Decoder in) {
        int format = in.u8();
        if (format < 1 || format > FORMAT) {
            throw new MalformedException(
                    "a block header has format " + format + ", and this release reads 1 to " + FORMAT);
        }
        return new Header(
                format,
                in.varint(),
                in.varint(),
                in.i64(),
                format == 1 ? Regime.FIRST : Regime.read(in),
                Tally.read(in),
                in.raw(Sha256.BYTES),
                in.raw(Sha256.BYTES),
                format == 1 ? NO_HASH : in.raw(Sha256.BYTES),
                in.raw(Sha256.BYTES));
    }

    public void write(Encoder out) {
        out.u8(format).varint(height).varint(term).i64(stamp);
        if (format == 1) {
            tally.write(out);
            out.raw(previous).raw(effects).raw(root);
        } else {
            tally.write(regime.write(out));
            out.raw(previous).raw(effects).raw(changes).raw(root);
        }
    }

    /** Whether these are the block's changes. No changes are those of a header of format 1. */
    public boolean covers(Changes given) {
        return Arrays.equals(changes, given.hash());
    }

    public byte[] digest() {
        Encoder out = new Encoder(MOST_BYTES);
        write(out);
        return Sha256.of(out);
    }
}
