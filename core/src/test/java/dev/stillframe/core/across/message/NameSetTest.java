package dev.stillframe.core.across.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NameSetTest {
    @Test
    void itIsExactWhileNoHistoryIsLostWhateverTheClocksSay() {
        var random = new SplittableRandom(1);
        List<MessageName> names = new ArrayList<>();
        for (int runs = 0; runs < 5 * NameSet.MOST_RUNS; runs++) {
            long run = MessageName.drawRun(random.nextLong(1L << 52), random);
            for (int left = random.nextInt(1, 4); left > 0; left--) {
                names.add(new MessageName(run, names.size() + 1, random.nextLong()));
            }
        }

        NameSet set = NameSet.EMPTY;
        for (MessageName added : names) {
            set = NameSet.read(new Decoder(set.with(added).write(new Encoder()).toBytes()), added.sequence());
            assertThat(names.stream().filter(set::has)).isEqualTo(names.subList(0, (int) added.sequence()));
            assertThat(set.runs()).isLessThanOrEqualTo(NameSet.MOST_RUNS);
        }
    }

    @Test
    void aRowThatHoldsOnlyACountHasThatManyMessagesWithoutARun() {
        NameSet set = Channel.readReceived(new Encoder().varint(3).toBytes());

        assertThat(set.has(MessageName.withoutRun(3))).isTrue();
        assertThat(set.has(MessageName.withoutRun(4))).isFalse();
        assertThat(set.has(new MessageName(7, 1, 0))).isFalse();
    }
}
