package dev.stillframe.core.reads.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane on a made-up clock, on which a read takes 100 µs. */
class QueueDelayTest {
    private static final long READ_MICROS = 100;
    private static final int READS_PER_S = 10_000;

    private final QueueDelay delay = new QueueDelay();
    private final ArrayDeque<Long> queue = new ArrayDeque<>();
    private long now;
    private int refused;
    private final List<Long> waitsMicros = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void underOverloadTheLaneStaysFullAndPrompt(int times) {
        offer(times, READS_PER_S);
        assertThat(waitsMicros).hasSize(READS_PER_S);
        assertThat(refused + queue.size()).isEqualTo((times - 1) * READS_PER_S);
        assertThat(Collections.max(waitsMicros)).isLessThan(QueueDelay.LONG_MICROS + 10 * READ_MICROS);
        assertThat(promptShare()).isGreaterThan(0.6);

        waitsMicros.clear();
        offer(times, 10 * READS_PER_S);
        assertThat(waitsMicros).hasSize(10 * READS_PER_S);
        assertThat(Collections.max(waitsMicros)).isLessThan(100_000 + 10 * READ_MICROS);
        assertThat(promptShare()).isGreaterThan(0.9);

        offer(0, READS_PER_S / 10);
        assertThat(queue.size()).isZero();
    }

    @Test
    void clientsThatAskAgainAtOnceDoNotKeepTheQueueShort() {
        offer(5, READS_PER_S / 2);
        for (int step = 0; step < 4 * READS_PER_S; step++) {
            refused = step < 3 * READS_PER_S ? 0 : refused;
            offer(Math.clamp(500 - queue.size(), 0, 5), 1);
        }

        assertThat(refused).isZero();
    }

    @Test
    void aNewLanesFirstReadsRefuseNobody() {
        for (int turn = 0; turn < 10; turn++) {
            delay.spent(200_000, 1);
        }
        offer(60, 1);

        assertThat(refused).isZero();
    }

    @Test
    void readsThatAreAllDearAreLetInOnlyWhileTheyCanMeetTheirDeadlines() {
        for (int turn = 0; turn < 300; turn++) {
            delay.spent(50_000, 1);
        }
        offer(60, 1);

        assertThat(60 - refused).isBetween(8, 16);
    }

    @Test
    void aBurstThatTheLaneCanWorkOffInTimeIsTaken() {
        offer(1, READS_PER_S);
        offer(1_900, 1);
        offer(1, READS_PER_S);

        assertThat(refused).isZero();
    }

    @Test
    void aLargerOneIsCutAtOnce() {
        offer(1, READS_PER_S);
        offer(5_000, 1);

        assertThat(refused).isBetween(2_900, 3_100);
    }

    @Test
    void oneDearReadRefusesNobody() {
        delay.spent(90_000, 1);
        offer(500, 1);
        offer(1, READS_PER_S);

        assertThat(refused).isZero();
    }

    private double promptShare() {
        return (double) waitsMicros.stream().filter(micros -> micros < 25_000).count() / waitsMicros.size();
    }

    /** That many arrivals in the time of each read. */
    private void offer(int arrivals, int steps) {
        for (int step = 0; step < steps; step++, now += READ_MICROS) {
            for (int i = 0; i < arrivals; i++) {
                if (delay.isFull(Task.Sender.LOCAL, queue.size(), 1_000_000, now)) {
                    delay.overflowed(now);
                    refused++;
                } else {
                    queue.add(now);
                }
            }
            Long arrivedAt = queue.poll();
            if (arrivedAt != null) {
                waitsMicros.add(now - arrivedAt);
                delay.spent(READ_MICROS, 1);
            }
        }
    }
}
