package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The form of the keys of one {@link PlatformRow}: a zero, its space, perhaps an owner, a tag, and perhaps more.
 *
 * @param tagHex the bytes that tell it from the other kinds in its space
 * @param goesOn whether the class that keeps these rows may add to the key
 */
record KeyLayout(Space space, Owner owner, String tagHex, boolean goesOn) {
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
            return new Encoder().u8(0).u8(ordinal());
        }
    }

    /** What a key names before its tag. */
    enum Owner {
        NONE,
        APPLICATION,
        TABLE
    }

    static KeyLayout in(Space space) {
        return new KeyLayout(space, Owner.NONE, "", false);
    }

    KeyLayout named() {
        return new KeyLayout(space, Owner.APPLICATION, tagHex, goesOn);
    }

    KeyLayout ofTable() {
        return new KeyLayout(space, Owner.TABLE, tagHex, goesOn);
    }

    KeyLayout tag(int number) {
        return tag(new byte[] {(byte) number});
    }

    KeyLayout tag(String word) {
        return tag(new Encoder().string(word).toBytes());
    }

    KeyLayout tag(byte[] bytes) {
        return new KeyLayout(space, owner, tagHex + HexFormat.of().formatHex(bytes), goesOn);
    }

    KeyLayout andMore() {
        return new KeyLayout(space, owner, tagHex, true);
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

    private Encoder start(Owner named) {
        if (named != owner) {
            throw new IllegalArgumentException("the keys of " + this + " do not name " + named);
        }
        return space.key();
    }

    private Encoder tagged(Encoder key) {
        if (tagHex.isEmpty()) {
            return key;
        }
        byte[] tag = HexFormat.of().parseHex(tagHex);
        return key.raw(tag, 0, tag.length);
    }
}
