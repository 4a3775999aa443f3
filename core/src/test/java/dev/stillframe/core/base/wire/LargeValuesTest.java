package dev.stillframe.core.base.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.stillframe.core.runtime.call.Json;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most of what a large value costs is the memory that its copies touch. */
class LargeValuesTest {
    private static final int LENGTH = 2_000_000;

    @Test
    void anEncoderDoesNotDoubleForWhatFollowsALargeValue() {
        Encoder out = new Encoder().bytes(new byte[LENGTH]).string("and a little more");

        assertThat(out.buffer().length).isLessThan(LENGTH + LENGTH / 100);
    }

    @Test
    void jsonIsCopiedOnce() {
        String text = "x".repeat(LENGTH);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Json.value(out -> out.writeString(text));
        long before = threads.getCurrentThreadAllocatedBytes();

        byte[] json = Json.value(out -> out.writeString(text));

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(LENGTH * 5L / 2);
        assertThat(json).hasSize(LENGTH + 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1_000, 65_535, 65_536, 65_537, 131_072, 300_000})
    void piecesJoinToWhatWasWritten(int length) {
        Random random = new Random(length);
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        for (int most : new int[] {1, 100, 9_000, 200_000}) {
            Pieces pieces = new Pieces();
            for (int done = 0; done < length; ) {
                int count = Math.min(length - done, 1 + random.nextInt(most));
                if (count == 1) {
                    pieces.write(bytes[done]);
                } else if (random.nextBoolean()) {
                    pieces.write(bytes, done, count);
                } else {
                    pieces.add(ByteBuffer.wrap(bytes, done, count)::get, count);
                }
                done += count;
            }
            assertThat(pieces.join()).isEqualTo(bytes);
        }
    }
}
