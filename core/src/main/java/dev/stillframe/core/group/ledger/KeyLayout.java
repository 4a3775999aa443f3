package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The form of the keys of one {@link PlatformRow}: a zero, its space, perhaps an owner, a tag, and perhaps more.
 *
 * @param tag the bytes that tell it from the other kinds in its space
 * @param goesOn whether the class that keeps these rows may add to the key
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing compares layouts, or changes a tag.
record KeyLayout(Space space, Owner owner, byte[] tag, boolean goesOn) {
    /** Room for what most keys go on with. */
    private static final int USUAL_MORE_BYTES = 38;

    /** Ranges of keys. Their order is part of the stored format, and there can be 64. */
    enum Space {
        DEPLOYMENT,
        JARS,
        KEYED_RECEIPTS,
        KEY_EXPIRIES,
        ATTEMPT_RECEIPTS,
        CHANNELS,
        OUTGOING,
        RECEIVED,
        PAST_RELEASES,
        LEAPS,
        LEFTOVERS,
        FAILED,
        FAILED_TOTALS,
        TIMERS,
        TIMER_IDS,
        MOVES,
        KEYED_BUNDLES,
        ATTEMPT_BUNDLES,
        RETIRED,
        RESHARDS,
        MERGED_QUEUES,
        SKEW,
        RESERVATION,
        SETBACK,
        SWEEP,
        DISCARDS,
        SHARED_LOANS,
        BORROWERS,
        BACKFILLS,
        OUTAGES,
        CHANGE,
        WITNESSED_SEALS,
        ENDPOINTS,
        CALL_QUEUES;

        Encoder key() {
            return key(0);
        }

        private Encoder key(int moreBytes) {
            return new Encoder(2 + moreBytes).u8(0).u8(ordinal());
        }
    }

    /** What a key names before its tag. */
    enum Owner {
        NONE,
        APPLICATION,
        TABLE
    }

    static KeyLayout in(Space space) {
        return new KeyLayout(space, Owner.NONE, new byte[0], false);
    }

    KeyLayout named() {
        return new KeyLayout(space, Owner.APPLICATION, tag, goesOn);
    }

    KeyLayout ofTable() {
        return new KeyLayout(space, Owner.TABLE, tag, goesOn);
    }

    KeyLayout tag(int number) {
        return tag(new byte[] {(byte) number});
    }

    KeyLayout tag(String word) {
        return tag(new Encoder().string(word).toBytes());
    }

    KeyLayout tag(byte[] bytes) {
        return new KeyLayout(space, owner, new Encoder().raw(tag).raw(bytes).toBytes(), goesOn);
    }

    KeyLayout andMore() {
        return new KeyLayout(space, owner, tag, true);
    }

    Encoder key() {
        return tagged(start(Owner.NONE));
    }

    Encoder key(String application) {
        return tagged(start(Owner.APPLICATION).string(application));
    }

    Encoder key(long tablePrefix) {
        return tagged(start(Owner.TABLE).i64(tablePrefix));
    }

    byte[] commonStart() {
        return (owner == Owner.NONE ? key() : space.key()).toBytes();
    }

    boolean fits(byte[] key) {
        if (key.length < 2 || key[0] != 0 || key[1] != space.ordinal()) {
            return false;
        }
        Decoder rest = new Decoder(key, 2, key.length - 2);
        Encoder expected = switch (owner) {
            case NONE -> key();
            case APPLICATION -> {
                String name = key.length > 2 ? rest.string() : "";
                yield name.isEmpty() ? null : key(name);
            }
            case TABLE -> key.length >= 2 + Long.BYTES && key[2] < 0 ? key(rest.i64()) : null;
        };
        return expected != null
                && (goesOn ? key.length >= expected.size() : key.length == expected.size())
                && Arrays.equals(key, 0, expected.size(), expected.toBytes(), 0, expected.size());
    }

    @Override
    public String toString() {
        return "KeyLayout[space=%s, owner=%s, tagHex=%s, goesOn=%s]"
                .formatted(space, owner, HexFormat.of().formatHex(tag), goesOn);
    }

    private Encoder start(Owner named) {
        if (named != owner) {
            throw new IllegalArgumentException("these keys of " + space + " do not name " + named);
        }
        return space.key(tag.length + (goesOn || owner != Owner.NONE ? USUAL_MORE_BYTES : 0));
    }

    private Encoder tagged(Encoder key) {
        return key.raw(tag);
    }
}
