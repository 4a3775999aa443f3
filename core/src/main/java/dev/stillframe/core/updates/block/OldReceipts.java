package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Result;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Receipts as blocks of format 1 stored them, in a row or two each. Later blocks find and forget those that are left. */
final class OldReceipts {
    /** The most receipts of each kind that one block forgets. */
    private static final int MOST_FORGOTTEN = 4096;

    private static final byte[] FIRST_ATTEMPT =
            StateKeys.Space.ATTEMPT_RECEIPTS.key().toBytes();
    private static final byte[] FIRST_EXPIRY =
            StateKeys.Space.KEY_EXPIRIES.key().toBytes();

    private OldReceipts() {}

    static boolean areLeft(Rows state) {
        return !state.scan(StateKeys.Space.KEYED_RECEIPTS.key().toBytes(), StateKeys.after(FIRST_ATTEMPT), 1, 0, false)
                .isEmpty();
    }

    static @Nullable Receipt find(Rows state, int group, String shard, Identity identity) {
        byte[] row = state.get(keyOf(shard, identity));
        return row == null ? null : read(row, group);
    }

    static Receipt read(byte[] row, int group) {
        Decoder in = new Decoder(row);
        return new Receipt(
                Fingerprint.unsalted(in.i64(), in.i64()),
                OptionalLong.empty(),
                group,
                in.varint(),
                in.i64(),
                ReadFrame.readOptional(in),
                Result.read(in));
    }

    /** Stores a receipt, and returns by how much the idempotency keys grew. */
    static long store(
            WritableRows state, Receipt receipt, String shard, Identity identity, long runningMicros, int index) {
        Encoder row = new Encoder()
                .i64(receipt.fingerprint().typed())
                .i64(receipt.fingerprint().understood())
                .varint(receipt.height())
                .i64(receipt.stamp());
        ReadFrame.writeOptional(receipt.reads(), row);
        Result.write(receipt.result(), row);
        byte[] key = keyOf(shard, identity);
        state.put(key, row.toBytes());
        if (identity instanceof Identity.Attempt) {
            return 0;
        }
        byte[] expiry = StateKeys.Space.KEY_EXPIRIES
                .key()
                .i64(runningMicros)
                .varint(index)
                .toBytes();
        long bytes = expiry.length + 2L * key.length + row.size();
        state.put(expiry, new Encoder().varint(bytes).bytes(key).toBytes());
        return bytes;
    }

    /** Forgets expired receipts, and returns by how much the idempotency keys shrank. */
    static long forget(WritableRows state, long attemptsBefore, long keysBeforeMicros) {
        for (Entry row : state.scan(
                FIRST_ATTEMPT,
                StateKeys.Space.ATTEMPT_RECEIPTS.key().i64(attemptsBefore).toBytes(),
                MOST_FORGOTTEN,
                1 << 20,
                false)) {
            state.delete(row.key());
        }
        if (keysBeforeMicros <= 0) {
            return 0;
        }
        long freed = 0;
        for (Entry row : state.scan(
                FIRST_EXPIRY,
                StateKeys.Space.KEY_EXPIRIES.key().i64(keysBeforeMicros).toBytes(),
                MOST_FORGOTTEN,
                Long.MAX_VALUE,
                false)) {
            Decoder in = new Decoder(row.value());
            freed += in.varint();
            state.delete(in.bytes());
            state.delete(row.key());
        }
        return freed;
    }

    private static byte[] keyOf(String shard, Identity identity) {
        return switch (identity) {
            case Identity.Key key ->
                StateKeys.Space.KEYED_RECEIPTS
                        .key()
                        .string(shard)
                        .string(key.key())
                        .toBytes();
            case Identity.Attempt attempt ->
                attempt.writeTo(StateKeys.Space.ATTEMPT_RECEIPTS.key()).toBytes();
        };
    }
}
