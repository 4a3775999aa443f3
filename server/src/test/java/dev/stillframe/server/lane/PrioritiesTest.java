package dev.stillframe.server.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.stillframe.cluster.Linux;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PrioritiesTest {
    private static final int NICE_FIELD = 16;

    private final Map<String, ExecutorService> threads = new HashMap<>();
    private final Priorities priorities = new Priorities(name -> name.endsWith("-test") || name.equals("reports"));

    @BeforeEach
    void requireTheRightToRaisePriorities() throws IOException {
        assumeTrue(Linux.isHere());
        Process nice = new ProcessBuilder("nice", "-n", "-5", "nice").start();
        assumeTrue(nice.inputReader().readLine().equals("-5"));
    }

    @AfterEach
    void endThreads() {
        priorities.standBack(false);
        threads.values().forEach(ExecutorService::close);
    }

    @Test
    void aProcessStandsBackWithItsLaterThreadsTooAndThenHasItsPriorityAgain() throws Exception {
        awaitNice("reports", 0);
        priorities.standBack(true);
        awaitNice("first-test", Priorities.LOW);
        awaitNice("later-test", Priorities.LOW);
        assertThat(niceOf("reports")).isZero();

        priorities.standBack(false);
        awaitNice("first-test", 0);
        awaitNice("later-test", 0);
    }

    @Test
    void aThreadThatYieldsToClientsStaysLow() throws Exception {
        priorities.standBack(true);
        awaitNice("bulk-test", Priorities.LOW);
        awaitNice("lane-test", Priorities.LOW);
        priorities.yieldToClients(true);
        priorities.standBack(false);

        awaitNice("lane-test", 0);
        assertThat(niceOf("bulk-test")).isEqualTo(Priorities.LOW);
    }

    private void awaitNice(String thread, int nice) throws Exception {
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (niceOf(thread) != nice && System.nanoTime() - deadline < 0) {
            Thread.sleep(10);
        }
        assertThat(niceOf(thread)).as(thread).isEqualTo(nice);
    }

    private int niceOf(String thread) throws Exception {
        String stat = threads.computeIfAbsent(
                        thread,
                        _ -> Executors.newSingleThreadExecutor(
                                Thread.ofPlatform().name(thread).factory()))
                .submit(() -> Files.readString(Path.of("/proc/thread-self/stat")))
                .get();
        return Integer.parseInt(
                stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", -1)[NICE_FIELD]);
    }
}
