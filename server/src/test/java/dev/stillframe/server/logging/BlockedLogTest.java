package dev.stillframe.server.logging;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;

class BlockedLogTest {
    /** A write that blocks holds the stream's lock. */
    @Test
    void aThreadThatLogsDoesNotWaitForStandardError() throws InterruptedException {
        Logger log = new LineLoggerProvider("info").getLoggerFactory().getLogger("test");

        synchronized (System.err) {
            Thread thread = Thread.ofPlatform().daemon().start(() -> log.info("a line"));

            assertThat(thread.join(Duration.ofSeconds(30))).isTrue();
        }
    }
}
