package dev.stillframe.core.reads.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ChangeStampsTest {
    private static final long TABLE = -12345;
    private static final byte[] LETTERS = {0, 1, 2, -1};

    private final ChangeStamps stamps = new ChangeStamps(1 << 30, 1 << 30);
    private long now;

    @Test
    void noChangeInARangeGoesUnseen() {
        var random = new SplittableRandom(1);
        int inside = 0;
        for (int round = 0; round < 50_000; round++) {
            byte[] stem = key(new byte[random.nextInt(1 + random.nextInt(60))]);
            byte[] from = extend(stem, random);
            byte[] to = random.nextBoolean() ? StateKeys.after(from) : extend(stem, random);
            byte[] changed = extend(random.nextBoolean() ? stem : from, random);
            long range = stamps.markOfRange(0, new Range(from, to, 1, false));
            long row = stamps.markOfRow(0, changed, changed.length);
            long before = now;

            change(changed);

            assertThat(stamps.isUnchangedSince(row, before)).isFalse();
            if (Arrays.compareUnsigned(from, changed) <= 0 && Arrays.compareUnsigned(changed, to) < 0) {
                inside++;
                assertThat(stamps.isUnchangedSince(range, before)).isFalse();
            }
            assertThat(stamps.isUnchangedSince(range, now)).isTrue();
        }
        assertThat(inside).isGreaterThan(10_000);
    }

    @Test
    void aTableIsStampedMoreFinelyOnceThatWasWanted() {
        long row = stamps.markOfRow(new TableHandle(0, TABLE), KeyWord.ofHighBytes(0x0708L << 48, 2));
        long range = stamps.markOfRange(0, new Range(key((byte) 7), key((byte) 8), 1, false));
        change(key((byte) 9, (byte) 1));
        assertThat(stamps.isUnchangedSince(row, 0)).isFalse();
        assertThat(stamps.isUnchangedSince(range, 0)).isFalse();

        change(key((byte) 9, (byte) 2));
        assertThat(stamps.isUnchangedSince(row, 1)).isTrue();
        assertThat(stamps.isUnchangedSince(range, 1)).isTrue();
        assertThat(stamps.isUnchangedSince(row, 0))
                .as("the first change has no fine stamp")
                .isFalse();

        change(key((byte) 7, (byte) 8));
        assertThat(stamps.isUnchangedSince(row, 2)).isFalse();
        assertThat(stamps.isUnchangedSince(range, 2)).isFalse();
    }

    @Test
    void aLateGroupLowersNoStamp() {
        byte[] key = key((byte) 1);
        long row = stamps.markOfRow(0, key, key.length);
        for (long stamp = 10; stamp < 40; stamp += 10) {
            stamps.raise(key, key.length, stamp);
            stamps.raise(key, key.length, stamp - 2);
            assertThat(stamps.isUnchangedSince(row, stamp - 1)).isFalse();
        }
    }

    private void change(byte[] key) {
        stamps.raise(key, key.length, ++now);
    }

    private static byte[] key(byte... rest) {
        return new Encoder().i64(TABLE).raw(rest).toBytes();
    }

    private static byte[] extend(byte[] start, SplittableRandom random) {
        var key = new Encoder().raw(start);
        for (int left = random.nextInt(4); left > 0; left--) {
            key.u8(LETTERS[random.nextInt(LETTERS.length)]);
        }
        return key.toBytes();
    }
}
