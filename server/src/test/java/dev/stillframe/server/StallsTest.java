package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StallsTest {
    private final List<String> restarts = new ArrayList<>();
    private final Stalls stalls = new Stalls(restarts::add);

    @Test
    void oneThreadTooManyRestartsTheNode() {
        for (int i = 0; i < Stalls.MOST_THREADS; i++) {
            stalls.add(Thread.currentThread(), 0);
        }
        stalls.check(0);
        assertThat(restarts).isEmpty();

        stalls.add(Thread.currentThread(), 0);
        stalls.check(0);
        assertThat(restarts).containsExactly("9 threads are stuck in service code");
    }

    @Test
    void oneOnEachOfManyLanesDoesNot() {
        stalls.allowFor(24);
        for (int i = 0; i < 24; i++) {
            stalls.add(Thread.currentThread(), 0);
        }
        stalls.check(0);

        assertThat(restarts).isEmpty();
    }

    @Test
    void oneThatNeverEndsRestartsIt() {
        stalls.add(Thread.currentThread(), 0);
        stalls.check(Stalls.LONGEST_NANOS);
        assertThat(restarts).isEmpty();

        stalls.check(Stalls.LONGEST_NANOS + 1);
        assertThat(restarts).hasSize(1);
    }

    @Test
    void threadsThatHaveEndedCostNothing() throws InterruptedException {
        Thread ended = Thread.ofPlatform().start(() -> {});
        ended.join();
        for (int i = 0; i < 3 * Stalls.MOST_THREADS; i++) {
            stalls.add(ended, i * Stalls.LONGEST_NANOS);
        }
        stalls.check(Long.MAX_VALUE);

        assertThat(restarts).isEmpty();
        assertThat(stalls.threads()).isZero();
    }
}
