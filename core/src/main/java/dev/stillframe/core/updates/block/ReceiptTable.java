package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One shard's receipts of one kind. They lie in {@link ReceiptBatch}s, whose keys go on with the height that stored them, so that the
 * oldest come first.
 *
 * @param keyed whether they are of idempotency keys, or else of attempts
 */
public record ReceiptTable(String shard, boolean keyed) {

    static ReceiptTable of(String shard, Identity identity) {
        return new ReceiptTable(shard, identity instanceof Identity.Key);
    }

    public static List<ReceiptTable> all(Rows state) {
        List<ReceiptTable> shelves = new ArrayList<>();
        for (boolean keyed : new boolean[] {true, false}) {
            StateKeys.firstNames(state, kindOf(keyed)).forEach(shard -> shelves.add(new ReceiptTable(shard, keyed)));
        }
        return shelves;
    }

    /** About the part of a state's bytes that each shard's idempotency keys take. */
    public static Map<String, Long> keyBytesOf(Snapshot state) {
        Map<String, Long> bytes = new HashMap<>();
        for (String shard : StateKeys.firstNames(state, kindOf(true))) {
            bytes.put(shard, StateKeys.bytesUnder(state, new ReceiptTable(shard, true).prefix()));
        }
        return bytes;
    }

    /** What the keys of its rows start with. */
    public byte[] prefix() {
        return kindOf(keyed).key().string(shard).toBytes();
    }

    /** Its first rows from a height on, and about {@code maxBytes} of them. */
    public List<Entry> from(Rows state, long height, int limit, long maxBytes) {
        return state.scan(start(height).toBytes(), StateKeys.after(prefix()), limit, maxBytes, false);
    }

    /** Reads its oldest batches, as long as their times lie before this one, and counts them. */
    public int countBefore(Rows state, long time, int most) {
        byte[] end = StateKeys.after(prefix());
        List<Entry> row = from(state, 0, 1, 0);
        int count = 0;
        for (;
                count < most
                        && !row.isEmpty()
                        && ReceiptBatch.timeOf(row.getFirst().value()) < time;
                count++) {
            row = state.scan(Range.of(row.getFirst().key()).to(), end, 1, 0, false);
        }
        return count;
    }

    List<Entry> at(Rows state, long height) {
        return StateKeys.under(state, start(height).toBytes(), Integer.MAX_VALUE);
    }

    /** {@code number} tells apart the bundles of one height. */
    byte[] key(long height, int number) {
        return start(height).i32(number).toBytes();
    }

    static long heightOf(byte[] key) {
        return new Decoder(key, key.length - Integer.BYTES - Long.BYTES, Long.BYTES).i64();
    }

    private Encoder start(long height) {
        return kindOf(keyed).key().string(shard).i64(height);
    }

    private static PlatformRow kindOf(boolean keyed) {
        return keyed ? PlatformRow.KEYED_BUNDLES : PlatformRow.ATTEMPT_BUNDLES;
    }
}
