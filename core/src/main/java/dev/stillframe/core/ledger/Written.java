package dev.stillframe.core.ledger;

import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * What one block changed that a read might use.
 *
 * @param keys the {@link StateKeys#hash} of each key
 * @param tables the {@link StateKeys#tableSlot} of each table
 */
public record Written(int[] keys, int[] tables) {
    public static final Written NOTHING = new Written(new int[0], new int[0]);

    /** Gathers a block's keys. */
    public static final class Builder {
        private final BitSet tables = new BitSet();
        private int[] keys = new int[32];
        private int count;

        public Builder add(byte[] key) {
            if (count == keys.length) {
                keys = Arrays.copyOf(keys, 2 * count);
            }
            keys[count++] = StateKeys.hash(key);
            tables.set(StateKeys.tableSlot(StateKeys.tableOf(key)));
            return this;
        }

        public Written build() {
            return count == 0
                    ? NOTHING
                    : new Written(Arrays.copyOf(keys, count), tables.stream().toArray());
        }
    }

    public static Written read(Decoder in) {
        int[] keys = in.ints();
        int[] tables = new int[in.count()];
        Arrays.setAll(tables, _ -> in.below(StateKeys.TABLE_SLOTS));
        return new Written(keys, tables);
    }

    public void write(Encoder out) {
        out.ints(keys).ints(tables);
    }
}
