package dev.stillframe.core.group.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EntriesTest {
    @Test
    void aFullBlockCountsAsTheWholePageThatItTakes() {
        var entries = new Entries();
        for (int i = 0; i < 5; i++) {
            entries.append(1, new byte[1_200_000]);
        }
        assertThat(entries.heapBytes() >> 20).isEqualTo(10);

        entries.dropAfter(4);
        entries.dropThrough(1);
        assertThat(entries.heapBytes() >> 20).isEqualTo(6);

        entries.reset(9, 2);
        assertThat(entries.heapBytes()).isZero();
    }
}
