package dev.stillframe.core.legacy;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Result;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.Fingerprint;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.ReadFrame;
import dev.stillframe.core.updates.block.Receipt;
import dev.stillframe.core.updates.block.ReceiptBatch;
import dev.stillframe.core.updates.block.ReceiptId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * Receipts as release 0.1.0 stored them: a row for each, and for an idempotency key a second row that says when it was stored. A replay
 * stores and forgets them as that release did. The conversion then gathers the keys into {@link ReceiptBatch}es, with the time that
 * they have left, and deletes the attempts, which only nodes that have since stopped could repeat.
 */
record OldReceipts(int group) implements Step {
    /** The most receipts of each kind that one block forgets or converts. */
    private static final int MOST_FORGOTTEN = 4096;

    private static final int MOST_BYTES = 512 << 10;
    private static final byte[] FIRST_ATTEMPT =
            PlatformRow.ATTEMPT_RECEIPTS.key().toBytes();
    private static final byte[] FIRST_EXPIRY = PlatformRow.KEY_EXPIRIES.key().toBytes();

    /** What the receipts of one batch have in common. */
    private record Origin(String shard, long height, long runningMicros) {}

    @Override
    public boolean advance(BlockRun run) {
        WritableRows state = run.state();
        firstUnder(state, FIRST_ATTEMPT).forEach(row -> state.delete(row.key()));
        Map<Origin, SequencedMap<ReceiptId, Receipt>> batches = new LinkedHashMap<>();
        long leftBytes = MOST_BYTES;
        for (Entry expiry : firstUnder(state, FIRST_EXPIRY)) {
            if (leftBytes <= 0) {
                break;
            }
            Decoder in = new Decoder(expiry.value());
            long bytes = in.varint();
            byte[] key = in.bytes();
            byte[] row = state.get(key);
            if (row != null) {
                Receipt receipt = read(row);
                Decoder names = afterSpace(key);
                var origin = new Origin(
                        names.string(),
                        receipt.height(),
                        afterSpace(expiry.key()).i64());
                batches.computeIfAbsent(origin, _ -> new LinkedHashMap<>())
                        .put(ReceiptId.of(new Identity.Key(names.string())), receipt);
            }
            state.delete(key);
            state.delete(expiry.key());
            run.releaseKeyBytes(bytes);
            leftBytes -= bytes;
        }
        batches.forEach((origin, receipts) ->
                run.apply(new Item.Inherit(origin.shard(), ReceiptBatch.of(receipts, true, origin.runningMicros()))));
        return StateKeys.under(state, FIRST_ATTEMPT, 1).isEmpty()
                && StateKeys.under(state, FIRST_EXPIRY, 1).isEmpty();
    }

    private static List<Entry> firstUnder(Rows state, byte[] prefix) {
        return state.scan(prefix, StateKeys.after(prefix), MOST_FORGOTTEN, MOST_BYTES, false);
    }

    private static Decoder afterSpace(byte[] key) {
        return new Decoder(key, FIRST_EXPIRY.length, key.length - FIRST_EXPIRY.length);
    }

    private Receipt read(byte[] row) {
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
        byte[] expiry =
                PlatformRow.KEY_EXPIRIES.key().i64(runningMicros).varint(index).toBytes();
        long bytes = expiry.length + 2L * key.length + row.size();
        state.put(expiry, new Encoder().varint(bytes).bytes(key).toBytes());
        return bytes;
    }

    /** Forgets expired receipts, and returns by how much the idempotency keys shrank. */
    static long forget(WritableRows state, long attemptsBefore, long keysBeforeMicros) {
        for (Entry row : state.scan(
                FIRST_ATTEMPT,
                PlatformRow.ATTEMPT_RECEIPTS.key().i64(attemptsBefore).toBytes(),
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
                PlatformRow.KEY_EXPIRIES.key().i64(keysBeforeMicros).toBytes(),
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
                PlatformRow.KEYED_RECEIPTS.key().string(shard).string(key.key()).toBytes();
            case Identity.Attempt attempt ->
                attempt.writeTo(PlatformRow.ATTEMPT_RECEIPTS.key()).toBytes();
        };
    }
}
