package dev.stillframe.core.updates.block;

import dev.stillframe.core.across.witness.WitnessedSeals;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Tally;

/**
 * One log entry, which holds what its updates did. Applying it takes no service code and no rule of the platform's, so no
 * restart, JDK or later release can change it.
 *
 * <pre>
 * header | updates (length, bytes) | internal changes (length, bytes) | changes (length, bytes)
 * </pre>
 *
 * @param updates each call or message, and its {@link Effect}, for {@code stillframe log}
 * @param internal its changes to the rows that no read uses
 */
public record Block(Header header, byte[] updates, Changes internal, Changes changes) {
    /** The most running time that one block adds, however far its stamp has jumped. */
    static final long LONGEST_STEP_MICROS = 500_000;

    private static final byte[] NO_UPDATES = {};

    /** Whether an entry holds {@link Commands} instead, given the header before it. */
    public static boolean isOfFormatOne(byte[] payload, Header previous) {
        return payload.length == 0 ? previous.format() == 1 : isOfFormatOne(payload);
    }

    /** The same, for an entry that has bytes. */
    public static boolean isOfFormatOne(byte[] payload) {
        return payload[0] == 1;
    }

    /** Its changes share the array. */
    public static Block parse(byte[] payload) {
        Decoder in = new Decoder(payload);
        return new Block(Header.read(in), in.bytes(), Changes.read(in), Changes.read(in));
    }

    /** What an entry of consensus's own, which has no bytes, counts as. */
    public static Block emptyAfter(AppliedBlock previous, long term) {
        Header last = previous.header();
        Tally tally = last.tally();
        var header = new Header(
                Header.FORMAT,
                last.height() + 1,
                term,
                last.stamp() + 1,
                last.regime(),
                new Tally(tally.wallMicros(), tally.runningMicros() + 1, tally.keyBytes(), tally.ids()),
                previous.digest(),
                effectsHash(NO_UPDATES, Changes.NONE),
                Changes.NONE.hash(),
                last.root());
        return new Block(header, NO_UPDATES, Changes.NONE, Changes.NONE);
    }

    static byte[] effectsHash(byte[] updates, Changes internal) {
        return Sha256.of(updates, updates.length, internal.hash());
    }

    /** Whether it only marks time, its own or that of the groups which it witnesses, so that there is nothing to reproduce. */
    public boolean isEmpty() {
        return updates.length == 0 && changes.isEmpty() && WitnessedSeals.isAllOf(internal);
    }

    public byte[] toPayload() {
        Encoder start = new Encoder(Header.MOST_BYTES);
        header.write(start);
        int bytes = start.size()
                + Encoder.countedBytes(updates.length)
                + Encoder.countedBytes(internal.bytes())
                + Encoder.countedBytes(changes.bytes());
        Encoder out = new Encoder(bytes).raw(start.buffer(), 0, start.size());
        return changes.write(internal.write(out.bytes(updates))).finish();
    }

    /** The height that it makes, whose state is worked out when somebody needs it. */
    public AppliedBlock after(AppliedBlock previous) {
        return AppliedBlock.after(previous, header, changes, internal);
    }
}
