package dev.stillframe.server.logging;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.Logger;

@Isolated
class BlockedLogTest {
    /** A write that blocks holds the stream's lock. */
    @Test
    void aThreadThatLogsDoesNotWaitForStandardError() throws InterruptedException {
        PrintStream real = System.err;
        var blocked = new PrintStream(real, true, StandardCharsets.UTF_8);
        System.setErr(blocked);
        try {
            Logger log = new LineLoggerProvider("info").getLoggerFactory().getLogger("test");
            synchronized (blocked) {
                Thread thread = Thread.ofPlatform().daemon().start(() -> log.info("a line"));

                assertThat(thread.join(Duration.ofSeconds(30))).isTrue();
            }
        } finally {
            System.setErr(real);
        }
    }
}
