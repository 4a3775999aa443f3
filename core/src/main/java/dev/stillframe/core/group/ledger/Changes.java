package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Puts and deletes of one block, in the order of their keys and with each key once. They stay encoded, usually inside the
 * block's log entry, and never change. Any thread may read them.
 *
 * <pre>
 * each row: kind (1 byte) | key (length, bytes) | for a put, the value (length, bytes) | for a keyed put, 8 bytes of hash
 * </pre>
 */
public final class Changes {
    public static final Changes NONE = new Changes(new byte[0], 0, 0);

    private static final int DELETE = 0;
    private static final int PUT = 1;
    private static final int KEYED_PUT = 2;

    private final byte[] buffer;
    private final int offset;
    private final int length;

    private Changes(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.offset = offset;
        this.length = length;
    }

    /** Reads what {@link #write} wrote, and shares the decoder's array. Damage shows only to a cursor or in the hash. */
    public static Changes read(Decoder in) {
        int length = in.count();
        return length == 0 ? NONE : new Changes(in.buffer(), in.skip(length), length);
    }

    public Encoder write(Encoder out) {
        return out.varint(length).raw(buffer, offset, length);
    }

    public boolean isEmpty() {
        return length == 0;
    }

    /** The length of the encoding. */
    public int bytes() {
        return length;
    }

    /** The heap that it keeps, which is all of an array that it shares. */
    long heldBytes() {
        return HeapBytes.of(buffer.length);
    }

    public byte[] hash() {
        return Sha256.of(buffer, offset, length);
    }

    public Cursor cursor() {
        return new Cursor(new Decoder(buffer, offset, length));
    }

    public void applyTo(WritableRows rows) {
        for (Cursor row = cursor(); row.next(); ) {
            if (row.isDelete()) {
                rows.delete(row.key());
            } else {
                rows.put(row.key(), row.value());
            }
        }
    }

    /** Steps through the rows without copying them. It starts before the first. */
    public static final class Cursor {
        private final Decoder in;
        private int kind;
        private int keyOffset;
        private int keyLength;
        private int valueOffset;
        private int valueLength;
        private long shardKeyHash;

        private Cursor(Decoder in) {
            this.in = in;
        }

        public boolean next() {
            if (in.remaining() == 0) {
                return false;
            }
            kind = in.below(KEYED_PUT + 1);
            keyLength = in.below(Rows.MAX_KEY_BYTES + 1);
            keyOffset = in.skip(keyLength);
            valueLength = kind == DELETE ? 0 : in.count();
            valueOffset = in.skip(valueLength);
            shardKeyHash = kind == KEYED_PUT ? in.i64() : 0;
            return true;
        }

        public boolean isDelete() {
            return kind == DELETE;
        }

        /** What the offsets point into. It must not be changed. */
        public byte[] buffer() {
            return in.buffer();
        }

        public int keyOffset() {
            return keyOffset;
        }

        public int keyLength() {
            return keyLength;
        }

        public int valueOffset() {
            return valueOffset;
        }

        public int valueLength() {
            return valueLength;
        }

        public byte[] key() {
            return Arrays.copyOfRange(buffer(), keyOffset, keyOffset + keyLength);
        }

        public byte[] value() {
            return Arrays.copyOfRange(buffer(), valueOffset, valueOffset + valueLength);
        }

        /** The hash of the shard key of the update that wrote the row, if it had one. */
        public OptionalLong shardKeyHash() {
            return kind == KEYED_PUT ? OptionalLong.of(shardKeyHash) : OptionalLong.empty();
        }
    }

    /** Takes rows in the order of their keys. */
    public static final class Builder {
        /** The most that a row takes beside its key and value. */
        static final int ROW_BYTES = 16;

        private final Encoder out;

        public Builder() {
            this(256);
        }

        Builder(int expectedBytes) {
            out = new Encoder(expectedBytes + ROW_BYTES);
        }

        public Builder put(byte[] key, byte[] value) {
            out.u8(PUT).bytes(key).bytes(value);
            return this;
        }

        public Builder put(byte[] key, byte[] value, long shardKeyHash) {
            out.u8(KEYED_PUT).bytes(key).bytes(value).i64(shardKeyHash);
            return this;
        }

        public Builder delete(byte[] key) {
            out.u8(DELETE).bytes(key);
            return this;
        }

        public Changes build() {
            return out.size() == 0 ? NONE : new Changes(out.buffer(), 0, out.size());
        }
    }
}
