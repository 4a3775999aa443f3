package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.api.Context;
import dev.stillframe.api.Outcome;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class LargeRunsTest {
    private static final int SMALL_BYTES = 100;
    private static final int LIMIT_BYTES = 1_000;

    private final LargeRuns onePlace = new LargeRuns(SMALL_BYTES, 1);
    private final CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();

    private record Run(ServiceThread thread, Balance balance) {
        Balance end() throws InterruptedException {
            thread.join();
            return balance;
        }
    }

    @AfterEach
    void endAll() {
        mayEnd.complete(true);
    }

    @Test
    void aLargeRunWaitsForThePlaceAndASmallOneDoesNot() throws InterruptedException {
        startHolding();
        Run allocating = start(() -> Meter.charge(0, SMALL_BYTES + 1));
        Run decoding = start(() -> Meter.current().wasGiven(SMALL_BYTES + 1));
        assertThat(start(() -> Meter.charge(0, SMALL_BYTES)).end().bytes).isEqualTo(LIMIT_BYTES - SMALL_BYTES);
        assertThat(allocating.thread().isAlive()).isTrue();
        assertThat(decoding.thread().isAlive()).isTrue();

        mayEnd.complete(true);
        assertThat(allocating.end().bytes).isEqualTo(LIMIT_BYTES - SMALL_BYTES - 1);
        assertThat(decoding.end().exceeded).isNull();
    }

    @Test
    void theLimitIsTheSameToTheByte() throws InterruptedException {
        assertThat(start(() -> Meter.charge(0, LIMIT_BYTES)).end().exceeded).isNull();
        assertThat(start(() -> Meter.charge(0, LIMIT_BYTES + 1)).end().exceeded).isEqualTo(Resource.ALLOCATION);
        assertThat(start(() -> Meter.charge(2, LIMIT_BYTES)).end().exceeded).isEqualTo(Resource.STEPS);
    }

    @Test
    void whatThePlatformGivesBackIsCountedOnce() throws InterruptedException {
        for (int bytes : new int[] {1, SMALL_BYTES + 1}) {
            Run run = start(() -> {
                long left = Meter.current().bytes();
                Meter.charge(0, bytes);
                Meter.current().restore(1, left);
            });
            assertThat(run.end().bytes).isEqualTo(LIMIT_BYTES);
        }
    }

    @Test
    void anAbandonedRunGivesUpItsPlace() throws InterruptedException {
        startHolding().thread().abandon();
        assertThat(start(() -> Meter.charge(0, LIMIT_BYTES)).end().bytes).isZero();
    }

    private Run startHolding() throws InterruptedException {
        return start(() -> {
            Meter.charge(0, LIMIT_BYTES);
            mayEnd.join();
        });
    }

    /** Returns once the run has ended or waits. */
    private Run start(Runnable code) throws InterruptedException {
        var balance = new Balance(1, LIMIT_BYTES);
        var entry = new Entry() {
            @Override
            public Object invoke(@Nullable Context cx, @Nullable Object argument, @Nullable Outcome<?> outcome) {
                code.run();
                return true;
            }
        };
        var thread = new ServiceThread("run", () -> {
            onePlace.governThisThread();
            Meter.current().run(entry, null, null, null, balance);
        });
        thread.start();
        while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            thread.join(1);
        }
        return new Run(thread, balance);
    }
}
