package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Carries the fields that only other versions know through one run of an update. A record that was read keeps its own,
 * wherever it is put or sent. One that was made anew takes those of the record whose place it takes. During a rollback, one that
 * has succeeded a record which was read is then sent as it was stored.
 */
public final class UnknownFields {
    /** Where a value is from. Unless that is a row, or it has unknown fields, its records count as made anew. */
    public enum Source {
        ROW,
        /** Its writer lacked the same fields, or none is hidden. */
        MADE,
        /** A field that is 0 is not stored, so its writer may have meant to erase what its records take over. */
        ANY_VERSION
    }

    private record Read(Codec codec, Object value, byte[] bytes, Source source) {}

    /** Kept as they are until a write needs them. The run's limit on allocation bounds them. */
    private final List<Read> reads = new ArrayList<>();

    private final Origins origins = new Origins();

    /** What each record that the run has made took over when it was put. Nothing tells for one that was put in several places. */
    private final IdentityHashMap<Object, Optional<Map<Integer, StoredValue>>> put = new IdentityHashMap<>(1);

    private final Set<Object> mayHaveZeroes = Collections.newSetFromMap(new IdentityHashMap<>(1));

    private int scanned;
    private int indexed;
    private boolean met;
    private boolean allMade;

    /** Whether a type has anywhere for them to be. */
    public static boolean canBeIn(Codec codec) {
        return StoredValue.mayHoldRecords(codec);
    }

    /** Notes what the run has read or was sent. */
    public void note(Codec codec, @Nullable Object value, byte[] bytes, Source source) {
        if (value != null && canBeIn(codec)) {
            reads.add(new Read(codec, value, bytes, source));
        }
    }

    /** Whether every record in the last value that was restored with an account was made anew, and took over no row's fields. */
    public boolean wereAllMade() {
        return allMade;
    }

    /**
     * A value with the unknown fields that belong to it.
     *
     * @param bytes the value as its codec wrote it
     * @param replaced the stored value whose place it takes, if any
     * @param account is told of the records that the run has made, if one is kept
     */
    public byte[] restore(
            Codec codec,
            @Nullable Object value,
            byte[] bytes,
            byte @Nullable [] replaced,
            @Nullable HiddenValues account) {
        allMade = true;
        for (; !met && scanned < reads.size(); scanned++) {
            met = holdsUnknown(reads.get(scanned).codec(), reads.get(scanned).bytes());
        }
        // A row that has none is a place all the same, which only the account cares about.
        StoredValue before =
                replaced == null ? null : account == null ? withUnknown(codec, replaced) : ifReadable(codec, replaced);
        if (value == null || (!met && before == null && account == null)) {
            return bytes;
        }
        indexReads();
        var held = new Held(codec, value, StoredValue.of(codec, bytes));
        origins.findFor(held);
        restoreOwn(held);
        inherit(held, before, account);
        return held.stored().toBytes(true);
    }

    private void indexReads() {
        for (; indexed < reads.size(); indexed++) {
            index(reads.get(indexed));
        }
    }

    /** A row that cannot be read may still be overwritten. */
    private static boolean holdsUnknown(Codec codec, byte[] bytes) {
        try {
            return StoredValue.holdsUnknown(codec, new Decoder(bytes), 0);
        } catch (MalformedException | BadValueException unreadable) {
            return false;
        }
    }

    /** Null unless it can be read, and has unknown fields. */
    static @Nullable StoredValue withUnknown(Codec codec, byte[] bytes) {
        return holdsUnknown(codec, bytes) ? ifReadable(codec, bytes) : null;
    }

    static @Nullable StoredValue ifReadable(Codec codec, byte[] bytes) {
        try {
            return StoredValue.of(codec, bytes);
        } catch (MalformedException | BadValueException unreadable) {
            return null;
        }
    }

    private void index(Read read) {
        boolean own = read.source() == Source.ROW || holdsUnknown(read.codec(), read.bytes());
        if (!own && read.source() == Source.MADE) {
            return;
        }
        byte[] again = read.codec().toBytes(read.value());
        var stored = StoredValue.of(read.codec(), read.bytes());
        boolean unchanged = Arrays.equals(again, stored.toBytes(false));
        var held = new Held(read.codec(), read.value(), unchanged ? stored : StoredValue.of(read.codec(), again));
        if (!own) {
            held.forEachRecord(record -> mayHaveZeroes.add(record.value()));
        } else if (unchanged) {
            origins.add(held);
        } else {
            origins.addChanged(held, stored);
        }
    }

    /** Gives each record that was read what it had then. */
    private void restoreOwn(Held held) {
        StoredValue origin = origins.get(held.value());
        held.parts().values().forEach(this::restoreOwn);
        if (origin != null && origin.record == held.stored().record) {
            held.stored().unknown.putAll(origin.unknown);
        }
    }

    /** Gives each record that was made anew what the one in its place had. */
    private void inherit(Held held, @Nullable StoredValue replaced, @Nullable HiddenValues account) {
        StoredValue stored = held.stored();
        StoredValue origin = origins.get(held.value());
        StoredValue before = origin != null ? origin : replaced;
        before = before != null && before.record == stored.record ? before : null;
        if (account != null && origin != null) {
            allMade = false;
            if (before != null && !before.unknown.isEmpty()) {
                account.noteKept(before);
            }
        } else if (account != null && stored.record != null && !isSentAsPut(held, account)) {
            // A subtype may stand for any of its siblings.
            for (Codec type : held.codec() instanceof SealedCodec sealed ? sealed.parts() : List.of(held.codec())) {
                account.noteMade(type.type, before != null);
            }
            if (before != null
                    && !before.unknown.isEmpty()
                    && !Arrays.equals(before.toBytes(false), stored.toBytes(false))) {
                account.noteSucceeded(before);
            }
            if (mayHaveZeroes.contains(held.value())) {
                allMade = false;
                account.noteDoubt(before == null ? Set.of() : before.unknown.keySet());
            }
            if (account.isRewriting()) {
                notePut(held.value(), before == null ? Map.of() : Map.copyOf(before.unknown));
            }
        }
        Map<Integer, Held> parts = held.parts();
        Map<Integer, StoredValue> sources = Map.of();
        if (before != null) {
            stored.unknown.putAll(before.unknown);
            sources = switch (held.codec()) {
                case MapCodec _ -> byKey(before, stored);
                case ListCodec _ ->
                    account == null && before.unknownTags().findAny().isEmpty()
                            ? Map.of()
                            : byItem(before, stored, parts);
                default -> before.parts;
            };
        }
        for (Map.Entry<Integer, Held> part : parts.entrySet()) {
            inherit(part.getValue(), sources.get(part.getKey()), account);
        }
    }

    private void notePut(Object record, Map<Integer, StoredValue> taken) {
        put.merge(record, Optional.of(taken), (earlier, _) -> earlier.filter(taken::equals));
    }

    /** Gives a record in a message what it took over in a row, if that is known. */
    private boolean isSentAsPut(Held held, HiddenValues account) {
        Optional<Map<Integer, StoredValue>> taken =
                account.isSending() ? put.getOrDefault(held.value(), Optional.empty()) : Optional.empty();
        taken.ifPresent(held.stored().unknown::putAll);
        allMade &= taken.isEmpty();
        return taken.isPresent();
    }

    private static Map<Integer, StoredValue> byKey(StoredValue before, StoredValue after) {
        Map<ByteBuffer, StoredValue> old = before.entries();
        Map<Integer, StoredValue> sources = new HashMap<>();
        List<ByteBuffer> keys = after.keys();
        after.contents().keySet().forEach(place -> sources.computeIfAbsent(place, _ -> old.get(keys.get(place))));
        return sources;
    }

    private Map<Integer, StoredValue> byItem(StoredValue before, StoredValue after, Map<Integer, Held> items) {
        return ItemPairs.of(List.copyOf(before.parts.values()), List.copyOf(after.parts.values()), place -> {
            Held item = items.get(place);
            return item == null || origins.get(item.value()) != null;
        });
    }
}
