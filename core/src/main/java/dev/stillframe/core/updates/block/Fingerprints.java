package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Packs what one {@link ReceiptBatch} knows of its keyed calls. Each kind of call has a number, and is spelt out where it first
 * occurs.
 *
 * <pre>
 * unsalted: two hashes (4, 4)
 * salted:   kind | if it is new: caller, method, whether it has a shard key | two hashes (6, 6) | the shard key's hash, if any
 * </pre>
 */
final class Fingerprints {
    /** The part of a {@link Receipt} that is packed here. */
    record Call(Fingerprint fingerprint, OptionalLong shardKeyHash) {
        static final Call NONE = new Call(Fingerprint.NONE, OptionalLong.empty());
    }

    private record Kind(String caller, String method, boolean hasShardKey) {}

    private Fingerprints() {}

    static final class Writer {
        private final Map<Kind, Integer> known = new HashMap<>();

        void write(Receipt receipt, Encoder out) {
            Fingerprint call = receipt.fingerprint();
            if (call.salt() == Fingerprint.UNSALTED) {
                out.i32((int) call.typed()).i32((int) call.understood());
                return;
            }
            var kind = new Kind(
                    call.caller(), call.method(), receipt.shardKeyHash().isPresent());
            int next = known.size();
            Integer number = known.putIfAbsent(kind, next);
            if (number == null) {
                out.varint(next).string(kind.caller()).string(kind.method()).bool(kind.hasShardKey());
            } else {
                out.varint(number);
            }
            Fingerprint.writeHash(call.typed(), out);
            Fingerprint.writeHash(call.understood(), out);
            receipt.shardKeyHash().ifPresent(out::varint);
        }
    }

    /** Reads calls in the order in which they were written. */
    static final class Reader {
        private final List<Kind> known = new ArrayList<>();

        Call read(long salt, Decoder in) {
            if (salt == Fingerprint.UNSALTED) {
                return new Call(Fingerprint.unsalted(in.i32(), in.i32()), OptionalLong.empty());
            }
            Kind kind = readKind(in);
            return new Call(
                    new Fingerprint(
                            kind.caller(), kind.method(), salt, Fingerprint.readHash(in), Fingerprint.readHash(in)),
                    kind.hasShardKey() ? OptionalLong.of(in.varint()) : OptionalLong.empty());
        }

        void skip(long salt, Decoder in) {
            if (salt == Fingerprint.UNSALTED) {
                var _ = read(salt, in);
                return;
            }
            Kind kind = readKind(in);
            var _ = in.skip(2 * Fingerprint.HASH_BITS / Byte.SIZE);
            if (kind.hasShardKey()) {
                var _ = in.varint();
            }
        }

        private Kind readKind(Decoder in) {
            int number = in.below(known.size() + 1);
            if (number == known.size()) {
                known.add(new Kind(in.string(), in.string(), in.bool()));
            }
            return known.get(number);
        }
    }
}
