package dev.stillframe.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PolledLoopTest {
    private static final long ENDLESS = 20_000_000;

    private final Transport transport = new Transport();
    private long tasks;
    private boolean flooding = true;

    @Test
    void tasksThatKeepComingDoNotKeepItsOwnerFromOtherWork() {
        transport.loop().execute(this::flood);

        transport.loop().runNow();
        long atFirst = tasks;
        flooding = false;
        transport.loop().runNow();

        assertThat(atFirst).isLessThan(ENDLESS);
        assertThat(tasks).isEqualTo(atFirst + 1);
        Polling.close(transport);
    }

    @Test
    void tasksInNoHurryAreLeftForTheEndOfAWaitThatAllowsIt() throws InterruptedException {
        Duration wait = Duration.ofMillis(500);

        assertThat(waitWithTasks(wait, 2, 2)).isGreaterThan(wait.dividedBy(2));
        Polling.close(transport);
    }

    @Test
    void oneTaskMoreThanAWaitAllowsEndsIt() throws InterruptedException {
        Duration wait = Duration.ofMinutes(2);

        assertThat(waitWithTasks(wait, 2, 3)).isLessThan(wait.dividedBy(2));
        assertThat(waitWithTasks(wait, 0, 1)).isLessThan(wait.dividedBy(2));
        Polling.close(transport);
    }

    /** Returns how long a wait lasted, during which another thread added so many tasks in no hurry. All of them have run. */
    private Duration waitWithTasks(Duration wait, int allowed, int added) throws InterruptedException {
        Thread owner = Thread.currentThread();
        var ended = new AtomicBoolean();
        transport.loop().runNow();
        tasks = 0;
        Thread other = Thread.ofPlatform().start(() -> {
            while (!ended.get()
                    && Arrays.stream(owner.getStackTrace())
                            .noneMatch(frame -> frame.getClassName().endsWith("IoHandler"))) {
                Thread.onSpinWait();
            }
            for (int i = 0; i < added; i++) {
                transport.loop().executeSoon(() -> tasks++);
            }
        });
        long began = System.nanoTime();
        transport.loop().run(wait.toNanos(), allowed);
        Duration lasted = Duration.ofNanos(System.nanoTime() - began);
        ended.set(true);
        other.join();
        transport.loop().runNow();
        assertThat(tasks).isEqualTo(added);
        return lasted;
    }

    private void flood() {
        if (++tasks < ENDLESS && flooding) {
            transport.loop().execute(this::flood);
        }
    }
}
