package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class UrgencyTest {
    @Test
    void onlyTheNamedThreadsGoFirstAndNotThoseThatTheyStart() throws Exception {
        assumeTrue(Urgency.hasUsualPriority() && mayRaisePriorities());

        assertThat(isUsualAfterAClaim("log", Urgency::hasUsualPriority)).isFalse();
        assertThat(isUsualAfterAClaim("lane-0", Urgency::hasUsualPriority)).isTrue();
        assertThat(isUsualAfterAClaim("log", () -> on("bulk", Urgency::hasUsualPriority)))
                .isTrue();
    }

    private static boolean mayRaisePriorities() throws Exception {
        Process nice = new ProcessBuilder("nice", "-n", "-5", "nice").start();
        return nice.inputReader().readLine().equals("-5");
    }

    private static boolean isUsualAfterAClaim(String thread, Callable<Boolean> look) throws Exception {
        return on(thread, () -> {
            new Urgency().claim();
            return look.call();
        });
    }

    private static boolean on(String thread, Callable<Boolean> work) throws Exception {
        try (var one = Executors.newSingleThreadExecutor(ThreadWorker.named(thread))) {
            return one.submit(work).get();
        }
    }
}
